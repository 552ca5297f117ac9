"""A browser on a link of 4 Mbps subscribes to a small track, and ranks two streams of 15 Mbps that are 180 ms away.

Expected (docs/tracks.md): messages travel ahead of frames, so they arrive. The control ranks no stream.
"""

import time

from harness.browser import Page
from harness.case import IS_CONTROL, run_case, wait_for_precondition
from harness.slow_browser_link import PROXY_PORT, RateLimitedProxy
from harness.wan_space import WanSpace

START_VIEWER = """async (ranking) => {
  const { Viewer } = await import("/viewcast.js");
  window.sequences = [];
  const onTrackMessage = ({ sequence }) => sequences.push(Number(sequence));
  window.viewer = await Viewer.connect({ urls: [location.origin], onEvent() {}, onTrackMessage });
  viewer.setRanking(ranking);
  viewer.setSubscriptions(["a/music"]);
}"""


def check_messages():
    space = WanSpace()
    space.add_mesh("ab", delay_ms=180, camera_count=2)
    space.sites["b"]["http_keys"] = (
        f'viewer_credential = "{space.get_credential("viewer", "b", "display")}"\n'
        f'allowed_hosts = ["127.0.0.1:{PROXY_PORT}"]'
    )
    space.start_sites()
    space.start_cameras("a", layer_sizes=[8000, 25000, 92000])
    space.start_track("a", "music")
    space.find_active_index("b")
    proxy = RateLimitedProxy(space.get_http_port("b", 0))
    page = Page(f"http://127.0.0.1:{PROXY_PORT}/healthz")
    page.call_method("evaluate", f"({START_VIEWER})({[] if IS_CONTROL else ['a/0', 'a/1']})")
    wait_for_precondition(lambda: page.call_method("evaluate", "sequences.length > 150"), "150 messages")
    proxy.rate_mbps = 4
    time.sleep(5)
    page.call_method("evaluate", "sequences = []")
    time.sleep(10)
    sequences, state = page.call_method("evaluate", "[sequences, viewer.listTracks()[0].state]")
    percent = 100 * len(sequences) // (sequences[-1] - sequences[0] + 1) if sequences else 0
    return percent >= 98, "98% of the messages", f"{percent}%, with the state {state}"


run_case(check_messages)
