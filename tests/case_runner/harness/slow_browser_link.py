"""A browser at the site "b" that watches the site "a", behind a TCP proxy with a rate limit."""

import contextlib
import json
import socket
import time

from harness.browser import Page
from harness.case import start_thread, wait_for_precondition
from harness.wan_space import WanSpace

PROXY_PORT = 8401
CHUNK_SIZE = 4096
MAX_BURST_S = 0.005
CAMERA_COUNT = 6
START_VIEWER = """async (options, ranking) => {
  const { Viewer } = await import("/viewcast.js");
  Object.assign(window, { counts: {}, refusals: {} });
  const onEvent = (event) => {
    for (const { stream } of event.frames ?? []) counts[stream] = (counts[stream] ?? 0) + 1;
    if (event.type === "stream_status" && event.detail) refusals[event.stream] = event.detail.cause;
  };
  (await Viewer.connect({ urls: [location.origin], onEvent, ...options })).setRanking(ranking);
}"""


class RateLimitedProxy:
    """`rate_mbps` limits the bytes toward the browser, and may change at any time; 0 sets no limit."""

    def __init__(self, http_port, http_host="127.0.0.1", listen_host="127.0.0.1"):
        self.rate_mbps, self.server = 0, socket.create_server((listen_host, PROXY_PORT))
        start_thread(self._accept_connections, (http_host, http_port))

    def _accept_connections(self, http_address):
        while True:
            browser, gateway = self.server.accept()[0], socket.create_connection(http_address)
            start_thread(self._forward_bytes, browser, gateway, False)
            start_thread(self._forward_bytes, gateway, browser, True)

    def _forward_bytes(self, source, destination, is_limited):
        destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        due_time = 0
        with contextlib.suppress(OSError):
            while chunk := source.recv(CHUNK_SIZE):
                if is_limited and (rate_mbps := self.rate_mbps):
                    due_time = max(due_time, time.monotonic() - MAX_BURST_S) + 8e-6 * len(chunk) / rate_mbps
                    time.sleep(max(0, due_time - time.monotonic()))
                destination.sendall(chunk)
            destination.shutdown(socket.SHUT_WR)


def check_top_rank(stream_count, rate_mbps, viewer_options, delay_ms, **camera_options):
    """Returns the result of a case that expects 90% of the top rank's frames. `delay_ms` is between the sites."""
    space = WanSpace()
    space.add_mesh(["a", "b"], delay_ms, camera_count=CAMERA_COUNT)
    space.sites["b"]["http_keys"] = (
        f'viewer_credential = "{space.get_credential("viewer", "b", "display")}"\n'
        f'allowed_hosts = ["127.0.0.1:{PROXY_PORT}"]'
    )
    space.start_sites()
    space.start_cameras("a", **camera_options)
    space.find_active_index("b")
    proxy = RateLimitedProxy(space.get_http_port("b", 0))
    page = Page(f"http://127.0.0.1:{PROXY_PORT}/healthz")
    ranking = [f"a/{index}" for index in range(stream_count)]
    page.call_method("evaluate", f"({START_VIEWER})({json.dumps(viewer_options)}, {ranking})")
    wait_for_precondition(lambda: page.call_method("evaluate", f"counts['{ranking[-1]}'] > 30"), "the lowest rank")
    proxy.rate_mbps = rate_mbps
    time.sleep(5)
    page.call_method("evaluate", "counts = {}; refusals = {}")
    time.sleep(10)
    counts, refusals = page.call_method("evaluate", "[counts, refusals]")
    return (
        counts.get("a/0", 0) >= 135,
        "135 of 150 frames of the top rank",
        f"{[counts.get(stream, 0) for stream in ranking]} by rank; its last new refusal is {refusals.get('a/0')}",
    )
