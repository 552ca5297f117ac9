"""A renderer takes 45 ms for each frame. It ranks a distant inter-coded stream above two local ones.

Expected: the top rank gets about as many frames as any other. In the control, a frame takes 10 ms.
"""

import collections
import time

import viewcast
from harness.case import IS_CONTROL, run_case
from harness.wan_space import WanSpace


def check_top_rank():
    space = WanSpace()
    space.add_mesh("ab", delay_ms=100, camera_count=2)
    space.start_sites()
    for site in "ab":
        space.start_cameras(site, keyframe_interval=0)
    viewer = viewcast.Viewer(space.get_addresses("b"), space.get_credential("viewer", "b", "display"))
    viewer.set_ranking(["a/0", "b/0", "b/1"])
    counts, start_time = collections.Counter(), time.monotonic() + 10
    while (now := time.monotonic()) < start_time + 20:
        if isinstance(event := viewer.wait_for_event(1), viewcast.Instant):
            counts.update(frame.stream for frame in event.frames if now > start_time)
            time.sleep((0.01 if IS_CONTROL else 0.045) * len(event.frames))
    return counts["a/0"] >= 0.7 * max(counts.values()), "70% of the highest frame count for a/0", dict(counts)


run_case(check_top_rank, expected_failure="intermittent")
