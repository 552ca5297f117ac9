"""A browser watches six streams of three layers over an ample link with a round trip of 120 ms.

Expected (browser.md): only a slow network drops layers, so the top stream keeps all of them.
"""

import time

from harness.browser import Page
from harness.case import IS_CONTROL, require_condition, run_case
from harness.wan_space import WanSpace


def check_layers():
    space = WanSpace()
    space.add_mesh("a", camera_count=6)
    space.sites["a"]["http_keys"] = f'viewer_credential = "{space.get_credential("viewer", "a", "display")}"'
    space.set_link("a", None, delay_ms=10 if IS_CONTROL else 60)
    space.start_sites()
    space.start_cameras("a", layer_sizes=[2000, 2000, 3000])
    space.find_active_index("a")
    page = Page(f"{space.forward_http_port('a')}/healthz")
    page.start_recording_viewer([f"a/{index}" for index in range(6)])
    time.sleep(5)
    layer_counts = page.record_layer_counts(10)
    require_condition(len(layer_counts) > 75, f"only {len(layer_counts)} frames arrived")
    return layer_counts.count(3) >= 135, "3 layers in 135 of 150 frames of the top stream", layer_counts.count(3)


run_case(check_layers, expected_failure="intermittent")
