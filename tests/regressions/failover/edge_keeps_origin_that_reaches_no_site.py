"""Promise: an edge moves at once if its origin is isolated, and another origin is not.

The packets of the first origin to all other sites are dropped, so it gets no stream, while it still receives their
heartbeats. The control drops both directions.
"""

import time

from harness.case import IS_CONTROL, run_case, wait_until
from harness.wan_edges import add_edge_site, require_parent, start_edge
from harness.wan_space import WanSpace


def check_recovery():
    space = WanSpace()
    space.add_mesh("abc")
    add_edge_site(space, "audience", 1)
    space.start_sites("a", "b", "c")
    space.start_cameras("c")
    start_edge(space, "audience", 0, ["a", "b"])
    viewer = space.open_viewer("audience", ["c/0"])
    viewer.require_frames("c/0", 75)
    require_parent("audience-0", "gateway a/0")
    cut_time = time.monotonic()
    for site in "bc":
        (space.set_link if IS_CONTROL else space.set_path)("a", site, 20, loss_ratio=1)
    wait_until(lambda: viewer.frames["c/0"][-1].time > cut_time + 3, 20)
    gap_s = viewer.get_longest_gap_s("c/0", cut_time)
    return gap_s < 4, "a gap under 4 s", f"{gap_s} s"


run_case(check_recovery)
