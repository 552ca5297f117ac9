"""The dashboard of a healthy space is in a hidden tab. The case overrides document.hidden.

Expected: the tab's title does not say that the gateway is missing.
"""

import time

from harness.browser import STUDIO_URL, Page, start_studio
from harness.case import IS_CONTROL, run_case


def check_title():
    start_studio()
    page = Page(f"{STUDIO_URL}/dashboard")
    page.call_method("waitForSelector", "#air button")
    if not IS_CONTROL:
        page.call_method("evaluate", "void Object.defineProperty(document, 'hidden', { value: true })")
    time.sleep(10)
    title = page.call_method("title")
    return "Waiting for the gateway" not in title, "no blame on the gateway", title


run_case(check_title)
