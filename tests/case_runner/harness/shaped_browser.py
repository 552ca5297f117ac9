"""A browser ranks six streams of 5 Mbps in all. A token bucket then limits its link to 1 Mbps."""

import collections
import time

from harness.browser import Page
from harness.case import IS_CONTROL, require_feature, run_command, wait_for_precondition
from harness.wan_space import WanSpace

START_VIEWER = """import("/viewcast.js").then(async ({ Viewer }) => {
  globalThis.causes = [];
  const onEvent = (event) => {
    if (event.state === "refused") causes.push(event.detail?.cause ?? event.reason);
    for (const frame of event.frames ?? []) causes.push(frame.missingLayer?.cause ?? "complete");
  };
  const viewer = await Viewer.connect({ urls: [location.origin], acceptsPartialFrames: true, onEvent });
  viewer.setRanking([0, 1, 2, 3, 4, 5].map((index) => `a/${index}`));
})"""


def limit_browser_link(port):
    run_command("ip", "link", "set", "lo", "mtu", 1500)
    for arguments in (
        "qdisc add dev lo root handle 1: htb",
        "class add dev lo parent 1: classid 1:1 htb rate 1mbit",
        f"filter add dev lo u32 match ip sport {port} 0xffff flowid 1:1",
    ):
        require_feature("tc with htb and u32", "tc", *arguments.split())


def check_causes(has_offload):
    """With `has_offload`, the token bucket gets packets of up to 64 kB, as on the server's own interface."""
    space = WanSpace()
    if not has_offload:
        # A socket copies this limit when it connects.
        run_command("ip", "link", "set", "lo", "gso_max_segs", 1)
    space.add_mesh("a", delay_ms=0, camera_count=6)
    space.sites["a"]["http_keys"] = f'viewer_credential = "{space.get_credential("viewer", "a", "display")}"'
    space.start_sites()
    space.start_cameras("a", layer_sizes=[1500, 2500, 3000])
    port = space.get_http_port("a", space.find_active_index("a"))
    page = Page(f"http://127.0.0.1:{port}/healthz")
    page.call_method("evaluate", START_VIEWER)

    def take_causes():
        return collections.Counter(page.call_method("evaluate", "causes.splice(0)"))

    wait_for_precondition(lambda: take_causes()["complete"], "a complete frame")
    time.sleep(2)
    if not IS_CONTROL:
        limit_browser_link(port)
        time.sleep(3)
    take_causes()
    time.sleep(5)
    causes = take_causes()
    false_count = causes.total() - causes["complete"] - causes["last_hop_full"]
    is_correct = bool(causes) and false_count <= causes.total() / 10
    return is_correct, "complete or last_hop_full in 90% of the reports", dict(causes)
