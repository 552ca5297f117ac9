"""A browser that accepts partial frames ranks six streams of three layers and 1.5 Mbps each. Its link has a round trip
of 100 ms, and falls to 4 Mbps, of which all base layers need 0.7. The control's link has no delay.

Expected: the browser loses only upper layers, so the top rank keeps its frames.
"""

import json
import time

from harness.browser import Page
from harness.case import IS_CONTROL, run_case, wait_for_precondition
from harness.delay_proxy import DelayProxy
from harness.slow_browser_link import CAMERA_COUNT, PROXY_PORT, START_VIEWER, RateLimitedProxy
from harness.wan_space import WanSpace

PAGE_PORT = PROXY_PORT + 1
RANKING = [f"a/{index}" for index in range(CAMERA_COUNT)]
VIEWER_OPTIONS = {"acceptsPartialFrames": True}


def check_top_rank():
    space = WanSpace()
    space.add_mesh(["a", "b"], delay_ms=80, camera_count=CAMERA_COUNT)
    space.sites["b"]["http_keys"] = (
        f'viewer_credential = "{space.get_credential("viewer", "b", "display")}"\n'
        f'allowed_hosts = ["127.0.0.1:{PAGE_PORT}"]'
    )
    space.start_sites()
    space.start_cameras("a", layer_sizes=[1000, 3000, 8500])
    space.find_active_index("b")
    proxy = RateLimitedProxy(space.get_http_port("b", 0))
    DelayProxy(PAGE_PORT, PROXY_PORT, round_trip_ms=0 if IS_CONTROL else 100)
    page = Page(f"http://127.0.0.1:{PAGE_PORT}/healthz")
    page.call_method("evaluate", f"({START_VIEWER})({json.dumps(VIEWER_OPTIONS)}, {RANKING})")
    wait_for_precondition(lambda: page.call_method("evaluate", f"counts['{RANKING[-1]}'] > 30"), "the lowest rank")
    proxy.rate_mbps = 4
    time.sleep(5)
    page.call_method("evaluate", "counts = {}")
    time.sleep(10)
    counts = page.call_method("evaluate", "counts")
    actual = f"{[counts.get(stream, 0) for stream in RANKING]} by rank"
    return counts.get(RANKING[0], 0) >= 143, "143 of 150 frames of the top rank", actual


run_case(check_top_rank)
