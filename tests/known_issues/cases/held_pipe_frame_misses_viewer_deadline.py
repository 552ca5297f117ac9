"""A 15 fps `framed` pipe without capture times skips two exposures, each before a key frame. Its frames reach
`camera --live` 200 ms after their exposure. The viewer's deadline is 230 ms, and the space's is 300 ms.
In the control, they take 130 ms.

Expected: every frame is delivered, since all arrive in time.
"""

from harness.case import IS_CONTROL, run_case
from harness.inter_coded_pipe import check_lost_frames


def check_frames():
    delay_ms = 130 if IS_CONTROL else 200
    delays_s = [index // 21 / 15 for index in range(63)]
    return check_lost_frames(
        "framed", 15, delays_s, max_lost_count=3, delay_range_ms=(delay_ms - 10, delay_ms), deadline_us=230_000
    )


run_case(check_frames)
