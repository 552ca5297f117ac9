"""A site's gateways lose each other, and its cameras use only gateway 1. Site b then loses gateway 1, and its
path through site c takes 280 ms. Its camera needs 30 ms to encode, and the deadline is 300 ms.

Expected: the site's viewer gets the stream of b through gateway 0. In the control, that path takes 60 ms.
"""

import time

from harness.case import IS_CONTROL, run_case
from harness.wan_space import WanSpace


def check_delivery():
    space = WanSpace()
    space.add_mesh("abc", delay_ms=30 if IS_CONTROL else 140, gateway_count=2)
    space.set_link("a", "b", 30)
    space.start_sites()
    space.start_cameras("a", gateways=space.get_addresses("a")[1:])
    space.start_cameras("b", publish_delay_us=30_000)
    viewer = space.open_viewer("a", ["b/0"])
    viewer.require_frames("b/0", 60)
    paths = [("10.1.1.1", "10.1.1.2"), ("10.1.1.2", "10.1.1.1")]
    space.set_blocked_paths(paths)
    time.sleep(4)
    space.set_blocked_paths([*paths, ("10.2.2.0/24", "10.1.1.2"), ("10.1.1.2", "10.2.2.0/24")])
    time.sleep(24)  # The session with gateway 1 ends after 10 s.
    return viewer.check_recent_delivery(["b/0"])


run_case(check_delivery)
