"""In a space of 15 fps with references of 1 ms, a viewer ranks a free-running camera of 12 fps above another site's
triggered, inter-coded camera. In the control the slower camera has 7.5 fps.

Expected: the slower camera is `between_captures` between its frames, and the other stream gets 60% of its frames.
"""

import sys
import time

from harness.case import IS_CONTROL, run_case, start_process
from harness.wan_space import WanSpace

CAMERA = """
import itertools, sys, viewcast
with viewcast.Publisher([sys.argv[1]], sys.argv[2], sensor_frames_per_second=float(sys.argv[3])) as publisher:
    start_time_us = publisher.get_time_us()
    for index in itertools.count():
        capture_time_us = start_time_us + round(index * 1e6 / float(sys.argv[3]))
        publisher.wait_until(capture_time_us)
        if publisher.select_exposure(capture_time_us):
            publisher.publish_frame(bytes(2000), capture_time_us=capture_time_us, is_keyframe=True)
"""


def check_delivery():
    space = WanSpace()
    space.add_mesh("abc", delay_ms=40)
    space.start_sites()
    arguments = [space.get_addresses("a")[0], space.get_credential("camera", "a", 0), 7.5 if IS_CONTROL else 12]
    start_process([sys.executable, "-c", CAMERA, *arguments], "camera.log")
    space.start_cameras("b", keyframe_interval=30)
    log = space.open_viewer("c", ["a/0", "b/0"])
    log.require_frames("a/0", 30)
    time.sleep(10)
    frame_count = log.count_frames("b/0", 10)
    reasons = {f"{refusal.reason}/{refusal.cause}" for refusal in log.list_refusals("b/0", time.monotonic() - 10)}
    return frame_count >= 90, "90 of 150 frames of b/0", f"{frame_count}, with the refusals {sorted(reasons)}"


run_case(check_delivery, expected_failure="intermittent")
