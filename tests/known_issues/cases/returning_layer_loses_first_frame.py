"""A camera omits its upper layer for 3 s, and then resumes it. A viewer of whole frames is 120 ms away.

Expected: the viewer gets every frame.
"""

import itertools
import time

from harness.case import IS_CONTROL, require_condition, run_case
from harness.wan_space import WanSpace


def check_losses():
    space = WanSpace()
    space.add_mesh("ab", delay_ms=120)
    space.start_sites()
    space.start_cameras("a", layer_sizes=[2000, 2000])
    log = space.open_viewer("b", ["a/0"])
    log.require_frames("a/0", 45)
    space.set_camera_options("a", layer_sizes=[2000, 2000] if IS_CONTROL else [2000])
    time.sleep(3)
    space.set_camera_options("a", layer_sizes=[2000, 2000])
    time.sleep(2)
    frames = log.frames["a/0"][-45:]
    require_condition(frames[-1].layer_count == 2, "the upper layer did not return")
    lost_count = sum(second.sequence - first.sequence - 1 for first, second in itertools.pairwise(frames))
    return lost_count == 0, "no lost frame", lost_count


run_case(check_losses, expected_failure="intermittent")
