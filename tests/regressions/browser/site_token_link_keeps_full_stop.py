"""A mail has the dashboard's link at the end of a sentence, and the mail program includes the full stop in the link.

Expected: the dashboard opens, as the viewer page does for a guest's link with a full stop.
"""

from pathlib import Path

from harness.browser import STUDIO_URL, Page, format_http_table
from harness.case import IS_CONTROL, run_case, run_viewcast, wait_for_precondition
from harness.loopback_space import start_single_site

TOKEN = "0123456789abcdef0123456789abcdef"


def check():
    Path("token").touch(0o600)
    Path("token").write_text(TOKEN)
    start_single_site(tables=f'{format_http_table()}token_file = "token"\n')
    options = ["--token-file", "token", "--json"]
    wait_for_precondition(lambda: run_viewcast("status", STUDIO_URL, *options, check=False).stdout, "the gateway")
    page = Page(f"{STUDIO_URL}/dashboard#token={TOKEN}{'' if IS_CONTROL else '.'}")
    page.call_method("waitForSelector", "#content:visible, #token-form:visible")
    return page.call_method("isVisible", "#content"), "the figures", page.call_method("textContent", "#verdict")


run_case(check)
