"""A camera of 15 Mbps follows its advice, and reaches its gateway over a link of 10 Mbps.

Expected (viewcast.h): the advice is a rate that the path can carry, so the stream arrives. The control has 100 Mbps.
"""

import time

from harness.case import IS_CONTROL, run_case
from harness.wan_space import WanSpace


def check_delivery():
    space = WanSpace()
    space.add_mesh("ab", delay_ms=60)
    space.start_sites()
    space.sites["cameras"] = {"number": 0}
    space.set_link("cameras", "a", delay_ms=1)
    space.limit_rate("cameras", 100 if IS_CONTROL else 10, "a", queue_ms=100)
    time.sleep(4)
    gateways = space.get_addresses("a", 2)
    space.start_cameras("a", gateways=gateways, layer_sizes=[125_000], keyframe_interval=0, follows_advice=True)
    viewer = space.open_viewer("b", ["a/0"])
    time.sleep(25)
    return viewer.check_recent_delivery(["a/0"])


run_case(check_delivery)
