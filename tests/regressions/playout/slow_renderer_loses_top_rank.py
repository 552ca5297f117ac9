"""A renderer takes 100 ms for each instant. It ranks a remote inter-coded stream above a local one.

Expected: the lower rank costs the top rank nothing. The control ranks the remote stream alone.
"""

import collections
import time

import viewcast
from harness.case import IS_CONTROL, run_case
from harness.wan_space import WanSpace


def check_top_rank():
    space = WanSpace()
    space.add_mesh("ab")
    space.start_sites()
    for site in "ab":
        space.start_cameras(site, keyframe_interval=0)
    viewer = viewcast.Viewer(space.get_addresses("b"), space.get_credential("viewer", "b", "display"))
    viewer.set_ranking(["a/0"] if IS_CONTROL else ["a/0", "b/0"])
    counts, start_time = collections.Counter(), time.monotonic() + 10
    while (now := time.monotonic()) < start_time + 20:
        if isinstance(event := viewer.wait_for_event(1), viewcast.Instant):
            counts.update(frame.stream for frame in event.frames if now > start_time)
            time.sleep(0.1)
    request_counts = [sum(map(any, space.list_keyframe_requests(site, start_time))) for site in "ab"]
    return counts["a/0"] >= 80, "80 frames of a/0", f"{dict(counts)}, with {request_counts} key-frame requests"


run_case(check_top_rank)
