"""A camera's key frames are too large for the uplink for 3 s, and then small. It makes them only on request.

Expected: the upper layer is delivered within seconds.
"""

import time

from harness.case import IS_CONTROL, run_case
from harness.wan_space import WanSpace


def check_layers():
    space = WanSpace()
    space.add_mesh("ab", delay_ms=150, uplink_mbps=40)
    space.limit_rate("a", 40)
    space.start_sites()
    space.start_cameras("a", layer_sizes=[10_000, 100_000], keyframe_interval=0, keyframe_factor=2)
    time.sleep(5)
    space.set_camera_options("a", keyframe_factor=2 if IS_CONTROL else 10)
    log = space.open_viewer("b", ["a/0"], accepts_partial_frames=True)
    log.require_frames("a/0", 30)
    space.set_camera_options("a", keyframe_factor=2)
    time.sleep(20)
    return log.check_recent_delivery(["a/0"], layer_count=2)


run_case(check_layers)
