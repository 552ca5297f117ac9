"""A spectator opens a valid ticket link in Chromium, with the setting that blocks sites from saving data.

Expected: the page connects, or states the cause. The control has the default settings.
"""

import re

from harness.case import IS_CONTROL, run_case
from harness.ticket_edge import EDGE_URL, open_page, sign_ticket, start_edge


def check_page():
    start_edge()
    preferences = {} if IS_CONTROL else {"profile": {"default_content_setting_values": {"cookies": 2}}}
    state = open_page(f"{EDGE_URL}/#token={sign_ticket()}", preferences)
    has_bug = not state["isConnected"] and not re.search("cookie|storage|data", state["notice"], re.IGNORECASE)
    return (
        not (has_bug),
        "a connection, or its cause",
        (f"connected: {state['isConnected']}; notice: {state['notice']!r}; errors: {state['errors']}"),
    )


run_case(check_page)
