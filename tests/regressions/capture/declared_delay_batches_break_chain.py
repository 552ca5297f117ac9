"""The frames of a 30 fps pipe with a declared delay reach `camera --live` three at a time.

Expected: they are delivered, since all meet the deadline. The control states their capture times.
"""

from harness.case import IS_CONTROL, run_case
from harness.inter_coded_pipe import check_lost_frames

DELAYS_S = [2 / 30, 1 / 30, 0] * 140
DELAY_RANGE_MS = None if IS_CONTROL else (0, 80)

run_case(lambda: check_lost_frames("framed", 30, DELAYS_S, max_lost_count=42, delay_range_ms=DELAY_RANGE_MS))
