"""A standby loses the clients inside its studio, but still reaches an outside viewer. The path between the two sites'
active gateways then fails. A takeover at the other site would repair it.

Expected: the viewer inside the studio keeps its local stream. The control has no outside viewer.
"""

import time

from harness.case import IS_CONTROL, run_case
from harness.wan_space import WanSpace


def check_delivery():
    space = WanSpace()
    space.add_mesh("ab", delay_ms=40, gateway_count=2)
    space.start_sites()
    space.start_cameras("a")
    viewer = space.open_viewer("a", ["a/0"])
    remote_viewer = space.open_viewer("b", ["a/0"])
    if not IS_CONTROL:
        space.open_viewer("a", ["a/0"], gateways=space.get_addresses("a", 2))
    remote_viewer.require_frames("a/0", 60)
    first, second = (space.find_active_index(site) + 1 for site in "ab")
    standby = f"10.1.1.{3 - first}"
    # On the loopback interface, a client's source address is its gateway's, or the interface's own.
    paths = [(standby, standby), ("10.1.0.1", standby)]
    space.set_blocked_paths(paths)
    time.sleep(3)
    paths += [(f"10.2.1.{first}", f"10.1.2.{second}"), (f"10.2.2.{second}", f"10.1.1.{first}")]
    space.set_blocked_paths(paths)
    time.sleep(12)
    is_correct, expected, actual = viewer.check_recent_delivery(["a/0"])
    return is_correct, expected, f"{actual}, and {remote_viewer.count_frames('a/0', 10)} at the other site"


run_case(check_delivery)
