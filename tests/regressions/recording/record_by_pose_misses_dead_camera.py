"""`record --position` ranks both cameras of a studio, and one of them is killed after 3 s of a take of 10 s.

Expected: exit code 1, because that stream has a gap above `--max-gap-s`. The control kills no camera.
"""

import re
import time
from pathlib import Path

from harness.case import IS_CONTROL, VIEWCAST, require_condition, run_case, start_process
from harness.loopback_space import format_camera_ring, get_connection_options, start_file_camera, start_single_site

MAX_GAP_FRAME_COUNT = 30


def check_exit_code():
    start_single_site(tables=format_camera_ring(2))
    cameras = [start_file_camera(index) for index in range(2)]
    time.sleep(3)
    options = [*get_connection_options("a", "viewer-display"), "--position", 4, 1.5, 0, "--look-at", 0, 1, 0]
    recorder = start_process([VIEWCAST, "record", "take.mcap", *options, "--duration-s", 10], "record.log")
    time.sleep(3)
    if not IS_CONTROL:
        cameras[1].kill()
    exit_code = recorder.wait()
    frame_counts = dict(re.findall(r"^(a/\d): (\d+) frames", Path("record.log").read_text(), re.MULTILINE))
    require_condition(len(frame_counts) == 2, f"expected two recorded streams, got {frame_counts}")
    has_gap = int(frame_counts["a/0"]) - int(frame_counts["a/1"]) > MAX_GAP_FRAME_COUNT
    actual = f"exit code {exit_code}, with the frame counts {frame_counts}"
    return exit_code == int(has_gap), "exit code 1 exactly if a/1 lacks over 2 s", actual


run_case(check_exit_code)
