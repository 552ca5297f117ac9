"""The viewer page looks at a dancer's head, so the centre of her stage is outside the picture. Her cameras are killed.

Expected (browser.md): the page says why the studio is missing.
"""

import re

from harness.browser import STUDIO_URL, Page, start_studio
from harness.case import IS_CONTROL, run_case, wait_for_precondition, wait_until


def check_notice():
    cameras = start_studio()
    height = 1 if IS_CONTROL else 1.6
    page = Page(f"{STUDIO_URL}/?panels=details&view=0,{height},1.2,0,{height},0")
    page.call_method("setViewportSize", {"width": 800, "height": 240})
    wait_for_precondition(
        lambda: re.search(r"[1-9][\d,]+points", page.call_method("textContent", "#statistics")), "points"
    )
    for camera in cameras:
        camera.kill()
    notice = wait_until(page.read_notice, 10)
    return notice != "", "a notice", repr(notice)


run_case(check_notice, expected_failure="intermittent")
