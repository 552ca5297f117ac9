"""A 15 fps `framed` pipe with capture times falls 100 ms behind over four frames, and then catches up at once.

Expected: every frame of `camera --live` is delivered, since all meet the deadline. The control has no lag.
"""

from harness.case import IS_CONTROL, run_case
from harness.inter_coded_pipe import check_lost_frames


def check_frames():
    delays_s = [0.025 * (index % 35) if index % 35 <= 4 and not IS_CONTROL else 0 for index in range(280)]
    return check_lost_frames("framed", 15, delays_s, max_lost_count=8)


run_case(check_frames)
