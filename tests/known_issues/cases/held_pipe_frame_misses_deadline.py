"""A 15 fps `framed` pipe without capture times skips every 21st exposure. Its frames reach `camera --live`
200 ms after their exposure, and the deadline is 300 ms. The control skips none.

Expected: every frame is delivered, since all arrive in time. InputReaderTest.AFrameAfterASkippedExposureIsNotDelayed
detects a delay below the 100 ms that remain here.
"""

from harness.case import IS_CONTROL, run_case
from harness.inter_coded_pipe import check_lost_frames


def check_frames():
    return check_lost_frames(
        "framed",
        15,
        [0 if IS_CONTROL else index // 20 / 15 for index in range(210)],
        max_lost_count=8,
        delay_range_ms=(190, 200),
    )


run_case(check_frames)
