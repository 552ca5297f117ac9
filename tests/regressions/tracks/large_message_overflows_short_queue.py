"""A track sends 8,192 bytes twice a second through an idle downlink of 5 Mbps, whose queue holds 10 ms.

Expected: the messages arrive. In the control, the queue holds 50 ms.
"""

from harness.case import run_case
from harness.sized_tracks import check_short_queue_delivery

run_case(lambda: check_short_queue_delivery(downlink_mbps=5))
