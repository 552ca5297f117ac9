"""Only the path a-b-c-d (60 ms) meets the deadline, since the other links take 290 ms (control: b-d takes 40 ms).

Expected: a viewer at d that accepts partial frames gets both inter-coded layers of a.
"""

import time

from harness.case import IS_CONTROL, run_case
from harness.wan_space import WanSpace


def check_layers():
    space = WanSpace()
    space.add_mesh("abcd")
    for link in (("a", "c", 290), ("a", "d", 290), ("b", "d", 40 if IS_CONTROL else 290)):
        space.set_link(*link)
    space.start_sites()
    space.start_cameras("a", layer_sizes=[2000, 8000], keyframe_interval=30)
    log = space.open_viewer("d", ["a/0"], accepts_partial_frames=True)
    log.require_frames("a/0")
    time.sleep(20)
    return log.check_recent_delivery(["a/0"], layer_count=2)


run_case(check_layers, expected_failure="intermittent")
