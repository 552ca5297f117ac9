"""Two gateways share an IP address, and the first is frozen. A page in Firefox connects with the URLs of both.

Expected: it connects to the healthy gateway within 3 s, as Chromium does.
"""

import signal

from harness.browser import HTTP_PORT, Page, format_http_table
from harness.case import IS_CONTROL, run_case, run_viewcast, wait_for_precondition
from harness.loopback_space import TIME_TABLE, create_space, start_gateway

ADDRESSES = ["127.0.0.1:7400", "127.0.0.1:7401"]
URLS = [f"http://127.0.0.1:{HTTP_PORT + index}" for index in range(2)]
MEASURE_CONNECTION = """async (urls) => {
  const { Viewer } = await import(`${urls[1]}/viewcast.js`);
  const startTimeMs = performance.now();
  await Viewer.connect({ urls, connectTimeoutMs: 20000, onEvent() {} });
  return (performance.now() - startTimeMs) / 1000;
}"""


def check_connection_time():
    create_space(["a"])
    gateways = []
    for index, address in enumerate(ADDRESSES):
        tables = f"{TIME_TABLE}{format_http_table(HTTP_PORT + index)}site_urls = {URLS}"
        gateways.append(start_gateway("a", index, address, f"gateways = {ADDRESSES}", tables))
    wait_for_precondition(lambda: run_viewcast("status", URLS[1], "--json", check=False).stdout, "the gateways")
    page = Page(f"{URLS[1]}/healthz", "firefox-esr")
    if not IS_CONTROL:
        gateways[0].send_signal(signal.SIGSTOP)
    duration_s = page.call_method("evaluate", f"({MEASURE_CONNECTION})({URLS})")
    return duration_s <= 3, "a connection within 3 s", f"{duration_s:.1f} s"


run_case(check_connection_time)
