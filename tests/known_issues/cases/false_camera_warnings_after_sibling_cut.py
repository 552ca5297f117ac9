"""A site's two gateways lose each other. Both still reach the cameras and the other site, and all frames arrive.

Expected (monitoring.md): no gateway's status says that a camera publishes nothing.
"""

import itertools
import time

from harness.case import IS_CONTROL, require_condition, run_case
from harness.wan_space import WanSpace


def check_problems():
    space = WanSpace()
    space.add_mesh("ab", gateway_count=2, camera_count=3)
    space.start_sites()
    space.start_cameras("a")
    log = space.open_viewer("b", ["a/0"])
    log.require_frames("a/0", 90)
    if not IS_CONTROL:
        space.set_blocked_paths(itertools.permutations(["10.1.1.1", "10.1.1.2"]))
    time.sleep(15)
    require_condition(log.count_frames("a/0", 10) >= 135, "frames are missing")
    counts = [space.list_problem_kinds(site, index).count("camera_offline") for site in "ab" for index in (0, 1)]
    return not any(counts), "no camera_offline at any of the four gateways", counts


run_case(check_problems, expected_failure="intermittent")
