"""`viewcast viewer` ranks two cameras that make key frames on request (docs/encoders.md), and the first one stops.

Expected: the output continues with the second camera within a few seconds.
"""

import sys
import time
from pathlib import Path

from harness.case import IS_CONTROL, VIEWCAST, require_condition, run_case, start_process
from harness.loopback_space import get_connection_options, get_credential, start_single_site

CAMERA = """
import itertools, sys, viewcast
payload = sys.argv[2].encode()
with viewcast.Publisher(["127.0.0.1:7400"], sys.argv[1]) as publisher:
    for index in itertools.count():
        tick_us = publisher.take_tick_us()
        publisher.wait_until(tick_us)
        is_keyframe = publisher.take_keyframe_request() or index % int(sys.argv[3]) == 0
        publisher.publish_frame(payload, capture_time_us=tick_us, tick_time_us=tick_us, is_keyframe=is_keyframe)
"""


def check_case():
    start_single_site()
    keyframe_interval = 7 if IS_CONTROL else 1_000_000
    cameras = [
        start_process(
            [sys.executable, "-c", CAMERA, get_credential("a", f"camera-{index}"), index, keyframe_interval],
            "camera.log",
        )
        for index in range(2)
    ]
    time.sleep(3)
    arguments = [
        "viewer",
        *get_connection_options("a", "viewer-display"),
        "--stream",
        "a/0",
        "a/1",
        "--output",
        "output",
    ]
    start_process([VIEWCAST, *arguments], "viewer.log")
    time.sleep(4)
    output_before = Path("output").read_bytes()  # One byte for each frame: its camera's index.
    require_condition(output_before.count(b"0") > 30, "the first camera's frames did not arrive")
    cameras[0].kill()
    time.sleep(15)
    require_condition(cameras[1].poll() is None, "the second camera has exited")
    output = Path("output").read_bytes()[len(output_before) :]
    got = f"{output.count(b'1')} of a/1 and {output.count(b'0')} of a/0"
    return output.count(b"1") >= 150, "at least 150 of the 225 frames of a/1 in the next 15 s", got


run_case(check_case)
