"""A browser's TCP connection has a round trip of 50 ms. Its link falls from 100 to 2 Mbps for 4 s.

Expected: its stream of 15 Mbps returns. The control subscribes to no track.
"""

import socket
import time

from harness.browser import Page
from harness.case import IS_CONTROL, run_case, wait_for_precondition
from harness.slow_browser_link import PROXY_PORT, RateLimitedProxy
from harness.wan_space import WanSpace

START_VIEWER = """async (tracks) => {
  const { Viewer } = await import("/viewcast.js");
  window.frameCount = 0;
  const onEvent = (event) => (frameCount += event.frames?.length ?? 0);
  const viewer = await Viewer.connect({ urls: [location.origin], onEvent, onTrackMessage() {} });
  viewer.setRanking(["a/0"]);
  viewer.setSubscriptions(tracks);
}"""


def check_recovery():
    space = WanSpace()
    space.add_mesh("ab", delay_ms=170)
    space.set_link("b", None, delay_ms=25)
    space.sites["b"]["http_keys"] = (
        f'viewer_credential = "{space.get_credential("viewer", "b", "display")}"\n'
        f'allowed_hosts = ["127.0.0.1:{PROXY_PORT}"]'
    )
    space.start_sites()
    space.start_cameras("a", layer_sizes=[125000])
    space.start_track("a", "music")
    space.find_active_index("b")
    site_proxy = RateLimitedProxy(space.get_http_port("b", 0), listen_host="10.1.2.1")
    site_proxy.server.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")
    RateLimitedProxy(PROXY_PORT, http_host="10.2.2.1")
    page = Page(f"http://127.0.0.1:{PROXY_PORT}/healthz")
    page.call_method("evaluate", f"({START_VIEWER})({[] if IS_CONTROL else ['a/music']})")
    wait_for_precondition(lambda: page.call_method("evaluate", "frameCount > 120"), "120 frames", 30)
    for rate_mbps, duration_s in (2, 4), (100, 20):
        space.limit_rate("b", rate_mbps, queue_ms=100)
        time.sleep(duration_s)
    page.call_method("evaluate", "frameCount = 0")
    time.sleep(5)
    frame_count = page.call_method("evaluate", "frameCount")
    return frame_count >= 50, "50 of 75 frames, 20 s after the dip", frame_count


run_case(check_recovery)
