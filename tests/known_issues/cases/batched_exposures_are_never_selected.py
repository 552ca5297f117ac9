"""`camera --free-running` reads 30 fps key frames without timestamps, which arrive three at a time.

Expected: one exposure is selected per tick, so 15 frames a second are delivered (10 for batches of 3).
"""

import os
import struct
import subprocess
import time

from harness.case import IS_CONTROL, VIEWCAST, run_case, start_process
from harness.loopback_space import get_connection_options, start_single_site

BATCH_SIZE = 1 if IS_CONTROL else 3
FPS = 30


def check_selection():
    start_single_site()
    time.sleep(2)
    camera = start_process(
        [
            VIEWCAST,
            "camera",
            *get_connection_options("a", "camera-0"),
            "--input",
            "-",
            "--format",
            "framed",
            "--free-running",
        ],
        "camera.log",
        stdin=subprocess.PIPE,
        bufsize=0,
    )
    start_process(
        [VIEWCAST, "viewer", *get_connection_options("a", "viewer-display"), "--stream", "a/0", "--output", "output"],
        "viewer.log",
    )
    time.sleep(1)
    start_time = time.monotonic()
    for index in range(0, int(15 * FPS), BATCH_SIZE):
        time.sleep(max(0, start_time + index / FPS - time.monotonic()))
        camera.stdin.write((struct.pack("<IBBH", 1000, 1, 1, 0) + bytes(1000)) * BATCH_SIZE)
    camera.stdin.close()
    camera.wait()
    frame_count, expected_count = os.path.getsize("output") // 1000, round(15 * min(15, FPS / BATCH_SIZE))
    return (
        frame_count >= 0.95 * expected_count,
        f"about {expected_count} frames",
        f"{frame_count}, and exit code {camera.returncode}",
    )


run_case(check_selection, expected_failure="intermittent")
