"""In a space of 15 fps, a viewer ranks a triggered camera between two synchronized, free-running cameras of 12 fps. In
the control it ranks the triggered one last.

Expected: the triggered camera, whose frames are delivered, is not refused as `unreachable`.
"""

import sys
import time

from harness.case import IS_CONTROL, require_condition, run_case, start_process
from harness.wan_space import WanSpace

CAMERAS = """
import itertools, sys, viewcast
publishers = [viewcast.Publisher([sys.argv[1]], credential) for credential in sys.argv[2:]]
start_time_us = publishers[0].get_time_us()
for index in itertools.count():
    capture_time_us = start_time_us + index * 1_000_000 // 12
    publishers[0].wait_until(capture_time_us)
    for publisher in publishers:
        publisher.publish_frame(bytes(2000), capture_time_us=capture_time_us, is_keyframe=True)
"""


def check_refusals():
    space = WanSpace()
    space.add_mesh("abc", delay_ms=40, camera_count=2)
    space.start_sites()
    credentials = [space.get_credential("camera", "a", index) for index in range(2)]
    start_process([sys.executable, "-c", CAMERAS, space.get_addresses("a")[0], *credentials], "camera.log")
    space.start_cameras("b")
    log = space.open_viewer("c", ["a/0", "a/1", "b/0"] if IS_CONTROL else ["a/0", "b/0", "a/1"])
    log.require_frames("a/1", 30)
    time.sleep(10)
    frame_count = log.count_frames("b/0", 10)
    require_condition(frame_count >= 135, f"b/0 has only {frame_count} frames")
    refusal_count = sum(refusal.reason == "unreachable" for refusal in log.list_refusals("b/0", time.monotonic() - 10))
    return refusal_count <= 3, "at most 3 refusals as unreachable", f"{refusal_count}, with {frame_count} of 150 frames"


run_case(check_refusals)
