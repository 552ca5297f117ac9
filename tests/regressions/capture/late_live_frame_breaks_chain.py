"""Eight frames of a 15 fps FLV pipe reach `camera --live` 70 to 175 ms late, each right after a key frame.

Expected: the frames that depend on them are delivered, since all meet the deadline. The control has no late frame.
The source has 14.95 fps, so that it passes through every phase of the ticks.
"""

from harness.case import IS_CONTROL, run_case
from harness.inter_coded_pipe import check_lost_frames


def check_frames():
    delays_s = [0] * 280
    if not IS_CONTROL:
        delays_s[1::35] = [delay_ms / 1000 for delay_ms in range(70, 190, 15)]
    return check_lost_frames("flv", 14.95, delays_s, max_lost_count=8)


run_case(check_frames)
