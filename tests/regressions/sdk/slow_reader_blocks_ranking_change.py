"""The reader of `viewcast viewer --rankings-from-stdin` takes 10 of a stream's 15 frames a second.

Expected: a new ranking reaches the output within a few seconds. The control's reader takes every frame.
"""

import struct
import subprocess
import time

from harness.case import IS_CONTROL, VIEWCAST, require_condition, run_case, start_process
from harness.clients import make_camera_command
from harness.loopback_space import GATEWAY_ADDRESS, get_connection_options, get_credential, start_single_site

FRAME_SIZES = (100_000, 100_001)  # By camera index.


def check_ranking_change():
    start_single_site()
    for index, size in enumerate(FRAME_SIZES):
        command = make_camera_command(get_credential("a", f"camera-{index}"), [GATEWAY_ADDRESS], size)
        start_process(command, "camera.log")
    options = ["--stream", "a/0", "--rankings-from-stdin", "--format", "framed", "--output", "-"]
    arguments = [VIEWCAST, "viewer", *get_connection_options("a", "viewer-display"), *options]
    viewer = start_process(arguments, "viewer.log", stdin=subprocess.PIPE, stdout=subprocess.PIPE)

    def read_camera_indexes(duration_s):
        indexes, end_time = [], time.monotonic() + duration_s
        while time.monotonic() < end_time:
            (size,) = struct.unpack("<I4x", viewer.stdout.read(8))
            indexes.append(FRAME_SIZES.index(len(viewer.stdout.read(size))))
            time.sleep(0 if IS_CONTROL else 0.1)
        return indexes

    require_condition(read_camera_indexes(6).count(0) > 20, "the first camera's frames did not arrive")
    viewer.stdin.write(b"a/1\n")
    viewer.stdin.flush()
    indexes = read_camera_indexes(10)
    actual = f"{indexes.count(0)} of a/0 and {indexes.count(1)} of a/1"
    return indexes.count(0) <= 30, "at most 30 frames of a/0 in the 10 s after the ranking a/1", actual


run_case(check_ranking_change)
