"""Eight frames of a 15 fps `framed` pipe with a declared delay reach `camera --live` 50 ms late.

Expected: the frames that depend on them are delivered, since all meet the deadline. The control has no late frame.
"""

from harness.case import IS_CONTROL, run_case
from harness.inter_coded_pipe import check_lost_frames


def check_frames():
    delays_s = [0.05 if index % 35 == 1 and not IS_CONTROL else 0 for index in range(280)]
    return check_lost_frames("framed", 15, delays_s, max_lost_count=8, delay_range_ms=(0, 60))


run_case(check_frames)
