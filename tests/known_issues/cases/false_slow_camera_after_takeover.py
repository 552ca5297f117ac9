"""In a space of 1 frame every 4 s, a site's active gateway is stopped gracefully, six times. Its inter-coded camera
publishes at each capture.

Expected: the camera is not refused as slow_camera for 2 s.
"""

import signal
import time

from harness.case import IS_CONTROL, run_case
from harness.wan_space import WanSpace

FRAMES_PER_SECOND = 5 if IS_CONTROL else 0.25


def check_refusals():
    space = WanSpace()
    space.add_mesh("ab", gateway_count=2, tables=f"[space]\nframes_per_second = {FRAMES_PER_SECOND}")
    space.start_sites()
    space.start_cameras("a", keyframe_interval=30, frames_per_second=FRAMES_PER_SECOND)
    log = space.open_viewer("b", ["a/0"])
    log.require_frames("a/0", 2)
    for _ in range(6):
        space.restart_active_gateway("a", signal.SIGTERM, downtime_s=0.3)
        time.sleep(8)
    refusals = [refusal for refusal in log.list_refusals("a/0") if refusal.cause == "slow_camera"]
    durations_s = [round(refusal.end_time - refusal.start_time, 1) for refusal in refusals]
    return max(durations_s, default=0) <= 2, "no slow_camera of over 2 s", f"{durations_s} s"


run_case(check_refusals, expected_failure="intermittent")
