"""A 15 fps `framed` pipe without capture times skips every 21st exposure. Its frames reach `camera --live`
270 ms after their exposure, and the deadline is 300 ms. In the control, they take 200 ms.

Expected: every frame is delivered, since all arrive in time.
"""

from harness.case import IS_CONTROL, run_case
from harness.inter_coded_pipe import check_lost_frames


def check_frames():
    delay_ms = 200 if IS_CONTROL else 270
    return check_lost_frames(
        "framed",
        15,
        [index // 20 / 15 for index in range(210)],
        max_lost_count=8,
        delay_range_ms=(delay_ms - 10, delay_ms),
    )


run_case(check_frames)
