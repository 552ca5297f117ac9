"""Site b's downlink admits one of two tracks, so it refuses the later one. Then its only gateway restarts.

Expected: the running track is still delivered. In the control, no gateway restarts.
"""

from harness.case import run_case
from harness.sized_tracks import check_admission_after_restarts

run_case(lambda: check_admission_after_restarts(gateway_count=1))
