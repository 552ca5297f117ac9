"""The example page prints the age of each frame. Then the cameras die.

Expected: the page stops saying that it has a frame that was captured milliseconds ago.
"""

import time

from harness.browser import STUDIO_URL, Page, start_studio
from harness.case import IS_CONTROL, run_case, wait_for_precondition, wait_until


def check_age():
    cameras = start_studio()
    page = Page(f"{STUDIO_URL}/example")

    def read_output():
        return page.call_method("textContent", "#output")

    wait_for_precondition(lambda: "after capture" in read_output(), "a frame")
    if not IS_CONTROL:
        for camera in cameras:
            camera.kill()
        time.sleep(3)  # Frames in flight expire after 2 s.
    first_output = read_output()
    is_current = "after capture" not in first_output or wait_until(lambda: read_output() != first_output, 5)
    return is_current, "no age that stays constant for 5 s", repr(read_output())


run_case(check_age)
