"""The top rank has 2.1 fps and publishes 200 ms after capture, of a deadline of 300 ms. Rank 2 is a prompt camera.

In the control, the viewer ranks the same cameras, and the top one has the same delay at 7.5 fps.
"""

import time

from harness.case import IS_CONTROL, run_case
from harness.delayed_camera_space import start_delayed_camera_space

TICKS_PER_FRAME = 2 if IS_CONTROL else 7


def check_delivery():
    viewer = start_delayed_camera_space(["a/1", "a/0"], ticks_per_frame=TICKS_PER_FRAME, delay_tick_count=3)
    time.sleep(18)
    count, published_count = viewer.count_frames("a/1", 14), 14 * 15 // TICKS_PER_FRAME
    actual = f"{count}, and {viewer.count_frames('a/0', 14)} of rank 2, with {viewer.statuses}"
    return count >= 0.8 * published_count, f"80% of the top rank's {published_count} frames", actual


run_case(check_delivery, expected_failure="intermittent")
