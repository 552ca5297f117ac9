"""Two healthy inter-coded cameras of one site run freely at 30 and 25 fps, and a viewer gets every frame of both.

Expected: the slower one is only `between_captures` (docs/playout.md), and is not refused as `unreachable`.
"""

import sys
import time

from harness.case import IS_CONTROL, require_condition, run_case, start_process
from harness.clients import ViewerLog
from harness.loopback_space import GATEWAY_ADDRESS, get_credential, start_single_site

CAMERA = """
import itertools, sys, viewcast
with viewcast.Publisher(["127.0.0.1:7400"], sys.argv[1]) as publisher:
    start_time_us = publisher.get_time_us()
    for index in itertools.count():
        capture_time_us = start_time_us + index * 1_000_000 // int(sys.argv[2])
        publisher.wait_until(capture_time_us)
        publisher.publish_frame(bytes(2000), capture_time_us=capture_time_us, is_keyframe=index % 7 == 0)
"""


def check_case():
    start_single_site()
    for index, rate in enumerate((30 if IS_CONTROL else 25, 30)):
        start_process([sys.executable, "-c", CAMERA, get_credential("a", f"camera-{index}"), rate], "camera.log")
    time.sleep(6)
    log = ViewerLog([GATEWAY_ADDRESS], get_credential("a", "viewer-display"), ["a/0", "a/1"], sync_scope="site")
    time.sleep(20)
    frames = log.frames["a/0"][:]
    require_condition(len(frames) > 400, f"a/0 has only {len(frames)} frames")
    refusal_count = sum(refusal.reason == "unreachable" for refusal in log.list_refusals("a/0"))
    got = f"{refusal_count}, with {len(frames)} of {frames[-1].sequence - frames[0].sequence + 1} frames delivered"
    return refusal_count <= 3, "at most 3 refusals as unreachable in 20 s", got


run_case(check_case, expected_failure="intermittent")
