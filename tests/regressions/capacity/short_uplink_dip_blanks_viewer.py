"""An uplink with a queue of 15 ms falls from 200 to 3 Mbps for 1.5 s, twice, under two streams of 3.6 Mbps.

Expected: the top rank returns within 2.5 s of the line's recovery. The control's queue has 100 ms.
"""

from harness.case import IS_CONTROL, run_case
from harness.uplink_dips import check_recoveries

run_case(lambda: check_recoveries(queue_ms=100 if IS_CONTROL else 15, dip_duration_s=1.5))
