"""A viewer looks away from a still scene, which starts to move, and looks back. The camera makes key frames only on
request, always of 264 kB.

Expected: both layers of the 15 Mbps stream arrive over the idle 200 Mbps line.
"""

import time

from harness.case import IS_CONTROL, run_case, wait_for_precondition
from harness.wan_space import WanSpace

MOVING_SCENE = {"layer_sizes": [12_000, 120_000], "keyframe_factor": 2}
STILL_SCENE = {"layer_sizes": [600, 6000], "keyframe_factor": 40}


def check_layers():
    space = WanSpace()
    space.add_mesh("ab", delay_ms=100)
    space.limit_rate("a", 200)
    space.start_sites()
    space.start_cameras("a", keyframe_interval=0, **(MOVING_SCENE if IS_CONTROL else STILL_SCENE))
    log = space.open_viewer("b", ["a/0"], accepts_partial_frames=True)
    wait_for_precondition(lambda: log.count_frames("a/0", 5, layer_count=2) > 60, "the upper layer")
    log.viewer.set_ranking([])
    time.sleep(1)
    space.set_camera_options("a", **MOVING_SCENE)
    time.sleep(3)
    log.viewer.set_ranking(["a/0"])
    time.sleep(20)
    return log.check_recent_delivery(["a/0"], layer_count=2)


run_case(check_layers)
