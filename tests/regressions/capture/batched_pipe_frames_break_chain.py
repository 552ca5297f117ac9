"""The frames of a 30 fps `framed` pipe with capture times reach `camera --live` three at a time.

Expected: they are delivered, since all meet the deadline. In the control, they arrive one at a time.
"""

from harness.case import IS_CONTROL, run_case
from harness.inter_coded_pipe import check_lost_frames


def check_frames():
    delays_s = [0 if IS_CONTROL else (2 - index % 3) / 30 for index in range(420)]
    return check_lost_frames("framed", 30, delays_s, max_lost_count=42)


run_case(check_frames)
