"""A guest has the viewer page open. The gateway of the guest's link dies, and then the credential expires.

Expected: the page says that the link has expired, because reconnecting cannot succeed.
"""

import time

from harness.browser import STUDIO_URL, Page, format_http_table
from harness.case import IS_CONTROL, run_case, run_viewcast, wait_for_precondition, wait_until
from harness.loopback_space import get_credential, start_single_site

VALIDITY_S = 15


def check_notice():
    gateway = start_single_site(tables=format_http_table())
    wait_for_precondition(lambda: run_viewcast("status", STUDIO_URL, "--json", check=False).stdout, "the gateway")
    page = Page(f"{STUDIO_URL}/healthz")
    expiry_time = time.time() + VALIDITY_S
    expiry_text = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(expiry_time))
    run_viewcast("credential", "issue", "space", "viewer", "a/guest", "--expires", expiry_text)
    page.call_method("goto", run_viewcast("credential", "link", get_credential("a", "viewer-guest"), STUDIO_URL).stdout)

    def read_notice():
        return page.call_method("textContent", "#notice")

    wait_for_precondition(lambda: "No studio has camera" in read_notice(), "the connection", VALIDITY_S)
    if not IS_CONTROL:
        gateway.kill()
    time.sleep(max(0, expiry_time - time.time()))
    return wait_until(lambda: "expired" in read_notice(), 10), "a notice of the expiry", repr(read_notice())


run_case(check_notice)
