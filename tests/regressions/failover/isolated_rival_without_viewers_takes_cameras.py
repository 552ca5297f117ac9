"""A site has lost the other site, and its viewer uses only gateway 0. Then its gateways lose each other, so that
gateway 1 gets the higher term.

Expected: the viewer keeps getting its own studio's stream. In the control, the link to the other site stays.
"""

import time

from harness.case import IS_CONTROL, run_case
from harness.wan_space import WanSpace


def check_delivery():
    space = WanSpace()
    space.add_mesh("ab", delay_ms=30, gateway_count=2)
    space.start_sites()
    space.start_cameras("a")
    viewer = space.open_viewer("a", ["a/0"], gateways=space.get_addresses("a")[:1])
    viewer.require_frames("a/0", 45)
    space.set_link("a", "b", 30, loss_ratio=int(not IS_CONTROL))
    time.sleep(2)
    space.set_blocked_paths([("10.1.1.1", "10.1.1.2"), ("10.1.1.2", "10.1.1.1")])
    time.sleep(12)
    return viewer.check_recent_delivery(["a/0"])


run_case(check_delivery)
