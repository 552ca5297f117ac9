"""The director of site b points. The director of site a then leads the walls, and later b presses "Lead walls" too.

Expected: the walls follow a, who started to lead first, and only b's page says that it is not followed.
"""

import time

from harness.browser import HTTP_PORT, Page
from harness.case import IS_CONTROL, run_case, run_viewcast, wait_for_precondition, wait_until
from harness.loopback_space import GATEWAY_ADDRESS, TIME_TABLE, create_space, get_credential, start_gateway

PEER_TABLE = f'[[peers]]\nname = "a"\naddresses = ["{GATEWAY_ADDRESS}"]\n'


def open_director_page(site, index):
    url = f"http://127.0.0.1:{HTTP_PORT + index}"
    run_viewcast("credential", "issue", "space", "viewer", f"{site}/anna", "--director")
    tables = (
        f'{TIME_TABLE}[space]\ndeadline_ms = 2000\n[http]\nlisten = "127.0.0.1:{HTTP_PORT + index}"\n'
        f'viewer_credential = "{get_credential(site, "viewer-display")}"\n{PEER_TABLE * index}'
    )
    start_gateway(site, 0, f"127.0.0.1:{7400 + index}", tables=tables)
    wait_for_precondition(lambda: run_viewcast("status", url, "--json", check=False).stdout, "the gateway")
    page = Page(run_viewcast("credential", "link", get_credential(site, "viewer-anna"), url).stdout.strip())
    page.call_method("waitForSelector", "#director")
    return page


def check():
    create_space(["a", "b"])
    pages = {site: open_director_page(site, index) for index, site in enumerate("ab")}
    for site, label in [("b", "Point"), ("a", "Lead walls"), ("b", "Lead walls")][IS_CONTROL:]:
        time.sleep(2)
        pages[site].call_method("click", f'#director button:text-is("{label}")')

    def read_notices():
        return {site: page.call_method("textContent", "#director-status") for site, page in pages.items()}

    wait_until(lambda: any("started first" in text for text in read_notices().values()), 5)
    notices = read_notices()
    return "follow a page at a," in notices["b"] and not notices["a"], "the walls to follow a", notices


run_case(check)
