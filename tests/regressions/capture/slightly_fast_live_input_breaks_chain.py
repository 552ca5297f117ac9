"""A 16 fps FLV pipe goes to `camera --live` in a 15 fps space.

Expected: at least as many frames as the space has ticks are delivered, less the two that may be waiting when
the count starts. The control has 18 fps, and loses none.
"""

from harness.case import IS_CONTROL, run_case
from harness.inter_coded_pipe import check_lost_frames

run_case(
    lambda: check_lost_frames("flv", 18 if IS_CONTROL else 16, [0] * 240, max_lost_count=17),
)
