"""A site's gateways lose each other, and only gateway 1 keeps the studio's clients. It then stops receiving the
packets of site b, and site c relays its stream. After 10 s, its sessions with b end.

Expected: site b keeps getting the stream. In the control, gateway 0 stops receiving the packets of b too.
"""

import time

from harness.case import IS_CONTROL, run_case
from harness.wan_space import WanSpace


def check_delivery():
    space = WanSpace()
    space.add_mesh("abc", delay_ms=30, gateway_count=2)
    space.start_sites()
    space.start_cameras("a")
    viewer = space.open_viewer("b", ["a/0"])
    viewer.require_frames("a/0", 60)
    paths = [("10.1.1.1", "10.1.1.2"), ("10.1.0.0/16", "10.1.1.1")]
    space.set_blocked_paths(paths)
    time.sleep(4)
    space.set_blocked_paths([*paths, ("10.2.2.0/24", "10.1.1.0/24" if IS_CONTROL else "10.1.1.2")])
    time.sleep(30)
    return viewer.check_recent_delivery(["a/0"])


run_case(check_delivery)
