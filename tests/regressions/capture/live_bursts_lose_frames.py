"""Intra-coded frames of a 15 fps FLV pipe reach `camera --live` in bursts of three.

Expected: they are delivered, since all meet the deadline. The control has no bursts. The source has 14.9 fps, so that
it passes through every phase of the ticks.
"""

from harness.case import IS_CONTROL, run_case
from harness.inter_coded_pipe import check_lost_frames

FRAMES_PER_SECOND = 14.9
DELAYS_S = [0] * 3 if IS_CONTROL else [2 / FRAMES_PER_SECOND, 1 / FRAMES_PER_SECOND, 0]

run_case(lambda: check_lost_frames("flv", FRAMES_PER_SECOND, DELAYS_S * 60, max_lost_count=18, keyframe_interval=1))
