"""Promise: an edge takes its next parent within 450 ms of a failure, and its viewers have instants again within 1 s.

An edge has the origins a and b. Its packets to a are dropped, so a stops feeding it, while a's heartbeats still arrive.
The control drops both directions.
"""

import time

from harness.case import IS_CONTROL, run_case, wait_until
from harness.wan_edges import add_edge_site, require_parent, start_edge
from harness.wan_space import WanSpace


def check_recovery():
    space = WanSpace()
    space.add_mesh("ab")
    add_edge_site(space, "audience", 1)
    space.start_sites("a", "b")
    space.start_cameras("b")
    start_edge(space, "audience", 0, ["a", "b"])
    viewer = space.open_viewer("audience", ["b/0"])
    require_parent("audience-0", "gateway a/0")
    viewer.require_frames("b/0", 75)
    require_parent("audience-0", "gateway a/0")
    cut_time = time.monotonic()
    space.set_path("audience", "a", 10, loss_ratio=1)
    if IS_CONTROL:
        space.set_path("a", "audience", 10, loss_ratio=1)
    wait_until(lambda: viewer.frames["b/0"][-1].time > cut_time + 2, 20)
    gap_s = viewer.get_longest_gap_s("b/0", cut_time)
    return gap_s < 1.5, "a gap under 1.5 s", f"{gap_s} s"


run_case(check_recovery)
