"""Another studio needs 36% of a studio's uplink, which is less than its half. Six viewers at home then ask for more
than the rest.

Expected: the viewers at home get at most one site's share and idle capacity, so the other studio keeps 97% of its
frames.
"""

import time

from harness.case import IS_CONTROL, run_case
from harness.wan_space import WanSpace

STREAMS = [f"a/{index}" for index in range(4)]


def check_delivery():
    space = WanSpace()
    space.add_mesh("ab", camera_count=4, uplink_mbps=12, site_keys='local_networks = ["10.1.0.0/16"]')
    space.set_link("a", None, delay_ms=20)
    space.limit_rate("a", 12)
    space.start_sites()
    space.start_cameras("a", layer_sizes=[3000, 6000], size_jitter=0.1)
    log = space.open_viewer("b", STREAMS)
    log.require_frames("a/3", 45)
    for _ in range(0 if IS_CONTROL else 6):
        space.open_viewer("a", STREAMS, space.get_addresses("a", 2), accepts_partial_frames=True)
    time.sleep(30)
    counts = [log.count_frames(stream, 20) for stream in STREAMS]
    return min(counts) >= 291, "291 of 300 frames at each rank", counts


run_case(check_delivery, expected_failure="intermittent")
