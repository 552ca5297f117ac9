"""The frames of a 30 fps `framed` pipe with a declared delay reach `camera --live` two at a time.

Expected: they are delivered, since all meet the deadline. In the control, they arrive one at a time.
"""

from harness.case import IS_CONTROL, run_case
from harness.inter_coded_pipe import check_lost_frames


def check_frames():
    delays_s = [0 if index % 2 or IS_CONTROL else 1 / 30 for index in range(420)]
    return check_lost_frames("framed", 30, delays_s, max_lost_count=42, delay_range_ms=(0, 40))


run_case(check_frames)
