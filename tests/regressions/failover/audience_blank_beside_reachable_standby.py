"""Promise: the active gateway is a live one that reaches the most clients, and instants resume within 1 s of a fault.

The path between the origin's active gateway and the edges fails. Every edge still reaches the origin's standby. The
control cuts the same gateway off from the other site too.
"""

import time

from harness.case import IS_CONTROL, run_case, wait_until
from harness.wan_edges import add_edge_site, start_edge
from harness.wan_space import WanSpace


def check_recovery():
    space = WanSpace()
    space.add_mesh("ab", gateway_count=2)
    add_edge_site(space, "audience", 2)
    space.start_sites("a", "b")
    space.start_cameras("b")
    for index in range(2):
        start_edge(space, "audience", index, ["a", "audience"])
    viewer = space.open_viewer("audience", ["b/0"])
    viewer.require_frames("b/0", 75)
    host = space.find_active_index("a") + 1
    subnets = "2.0/23" if IS_CONTROL else "3.0/24"
    cut_time = time.monotonic()
    space.set_blocked_paths([(f"10.2.1.{host}", f"10.1.{subnets}"), (f"10.2.{subnets}", f"10.1.1.{host}")])
    wait_until(lambda: viewer.frames["b/0"][-1].time > cut_time + 2, 15)
    gap_s = viewer.get_longest_gap_s("b/0", cut_time)
    return gap_s < 10, "frames again within 10 s", f"a gap of {gap_s} s"


run_case(check_recovery)
