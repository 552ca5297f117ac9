"""The viewer page's address has streams=30.

Expected (browser.md): the page requests up to 30 streams, or says that it cannot.
"""

from harness.browser import STUDIO_URL, Page, start_studio
from harness.case import IS_CONTROL, run_case, wait_for_precondition


def check_stream_count():
    start_studio()
    requested_count = 20 if IS_CONTROL else 30
    page = Page(f"{STUDIO_URL}/?stage=a&streams={requested_count}")
    wait_for_precondition(lambda: "onnecting" not in page.read_notice(), "a connection")
    count, notice = int(page.call_method("inputValue", "#stream-count")), page.read_notice()
    return count == requested_count or "streams" in notice, f"{requested_count}, or a notice", f"{count} and {notice!r}"


run_case(check_stream_count, expected_failure="intermittent")
