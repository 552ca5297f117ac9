"""Promise: a native viewer leaves a failed edge after 300 ms, and has instants again within 1 s.

The viewer's packets to its edge are dropped, so the edge stops sending frames, while its heartbeats still arrive. A
second edge is available. The control drops both directions.
"""

import time

from harness.case import IS_CONTROL, run_case, wait_until
from harness.wan_edges import add_edge_site, start_edge
from harness.wan_space import WanSpace


def check_recovery():
    space = WanSpace()
    space.add_mesh("a")
    add_edge_site(space, "audience", 2)
    space.start_sites("a")
    space.start_cameras("a")
    start_edge(space, "audience", 0, ["a"])
    viewer = space.open_viewer("audience", ["a/0"], gateways=space.get_addresses("audience", 2))
    viewer.require_frames("a/0")
    start_edge(space, "audience", 1, ["audience"])
    viewer.require_frames("a/0", len(viewer.frames["a/0"]) + 90)
    cut_time = time.monotonic()
    paths = [("10.2.0.0/24", "10.1.2.1"), ("10.2.2.1", "10.1.0.0/24")]
    space.set_blocked_paths(paths if IS_CONTROL else paths[:1])
    wait_until(lambda: viewer.frames["a/0"][-1].time > cut_time + 4, 15)
    gap_s = viewer.get_longest_gap_s("a/0", cut_time)
    return gap_s < 1.5, "a gap under 1.5 s", f"{gap_s} s"


run_case(check_recovery)
