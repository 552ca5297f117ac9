"""Firefox connects with the URLs of two gateways at one IP address, of which the first is frozen."""

import signal

from harness.browser import HTTP_PORT, Page, format_http_table
from harness.case import IS_CONTROL, run_viewcast, wait_for_precondition
from harness.loopback_space import TIME_TABLE, create_space, start_gateway

ADDRESSES = ["127.0.0.1:7400", "127.0.0.1:7401"]
MEASURE_CONNECTION = """async (urls) => {
  const { Viewer } = await import(`${urls[1]}/viewcast.js`);
  const startTimeMs = performance.now();
  await Viewer.connect({ urls, connectTimeoutMs: 20000, onEvent() {} });
  return (performance.now() - startTimeMs) / 1000;
}"""


def check_connection_time(frozen_host_name):
    urls = [f"http://{frozen_host_name}:{HTTP_PORT}", f"http://127.0.0.1:{HTTP_PORT + 1}"]
    create_space(["a"])
    gateways = []
    for index, address in enumerate(ADDRESSES):
        tables = f"{TIME_TABLE}{format_http_table(HTTP_PORT + index)}site_urls = {urls}"
        gateways.append(start_gateway("a", index, address, f"gateways = {ADDRESSES}", tables))
    wait_for_precondition(lambda: run_viewcast("status", urls[1], "--json", check=False).stdout, "the gateways")
    page = Page(f"{urls[1]}/healthz", "firefox-esr")
    if not IS_CONTROL:
        gateways[0].send_signal(signal.SIGSTOP)
    duration_s = page.call_method("evaluate", f"({MEASURE_CONNECTION})({urls})")
    return duration_s <= 3, "a connection within 3 s", f"{duration_s:.1f} s"
