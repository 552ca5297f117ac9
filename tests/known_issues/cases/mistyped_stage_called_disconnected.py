"""The viewer page's address names a stage that the space has never had.

Expected: the page does not say that this studio is disconnected.
"""

import time

from harness.browser import STUDIO_URL, Page, start_studio
from harness.case import IS_CONTROL, run_case


def check_notice():
    start_studio()
    page = Page(f"{STUDIO_URL}/?stage={'a' if IS_CONTROL else 'typo'}")
    page.wait_for_figure()
    time.sleep(3)
    notice = page.read_notice()
    return "is disconnected" not in notice, "no claim of a disconnection", repr(notice)


run_case(check_notice, expected_failure="intermittent")
