"""A 5 fps `framed` pipe without capture times skips every 8th exposure. Its frames reach `camera --live`
200 ms after their exposure, and the deadline is 300 ms. The control skips none.

Expected: every frame is delivered, since all arrive in time. A frame that waits for half a period is late.
"""

from harness.case import IS_CONTROL, run_case
from harness.inter_coded_pipe import check_lost_frames


def check_frames():
    return check_lost_frames(
        "framed",
        5,
        [0 if IS_CONTROL else index // 7 / 5 for index in range(42)],
        max_lost_count=3,
        delay_range_ms=(190, 200),
    )


run_case(check_frames)
