"""Promises F2 and F4: a standby that reaches the studio's only viewer takes over.

Only the active gateway has a path to the edge, as when one port is forwarded. The path between that gateway and the
studio's viewer then fails. The control has no edge.
"""

import time

from harness.case import IS_CONTROL, run_case, wait_for_precondition, wait_until
from harness.wan_edges import add_edge_site, start_edge
from harness.wan_space import WanSpace


def check_recovery():
    space = WanSpace()
    space.add_mesh("ab", gateway_count=2)
    add_edge_site(space, "audience", 1)
    space.start_sites("a", "b")
    space.start_cameras("b")
    viewer = space.open_viewer("a", ["b/0"])
    viewer.require_frames("b/0", 75)
    index = space.find_active_index("a")
    active_host, standby_host = index + 1, 2 - index
    standby_paths = [(f"10.2.1.{standby_host}", "10.1.3.0/24"), ("10.2.3.0/24", f"10.1.1.{standby_host}")]
    space.set_blocked_paths(standby_paths)
    if not IS_CONTROL:
        start_edge(space, "audience", 0, ["a"])
        wait_for_precondition(lambda: space.read_status("a", index)["gateways"][0]["edges"], "the edge")
    viewer.require_frames("b/0", 150)
    address = space.read_status("a", index)["gateways"][0]["viewers"][0]["address"]
    cut_time = time.monotonic()
    host, port = address.split(":")
    space.set_blocked_paths([*standby_paths, (f"10.1.1.{active_host}", f"{host} udp dport {port}")])
    wait_until(lambda: viewer.frames["b/0"][-1].time > cut_time + 2, 15)
    gap_s = viewer.get_longest_gap_s("b/0", cut_time)
    return gap_s < 3, "frames again within 3 s", f"a gap of {gap_s} s"


run_case(check_recovery)
