"""`record --position` looks at two studios, and the gateway of the second starts after 5 s of a take of 12 s.

Expected: exit code 1, as for any camera that starts late. In the control, both studios run from the start.
"""

import re
import time
from pathlib import Path

from harness.case import IS_CONTROL, VIEWCAST, require_condition, run_case, start_process
from harness.clients import make_camera_command
from harness.loopback_space import (
    GATEWAY_ADDRESS,
    TIME_TABLE,
    create_space,
    format_camera_ring,
    get_connection_options,
    get_credential,
    start_file_camera,
    start_gateway,
)

REMOTE_ADDRESS = "127.0.0.1:7401"


def start_remote_studio():
    peer_table = f'[[peers]]\naddresses = ["{GATEWAY_ADDRESS}"]\n'
    start_gateway("b", 0, REMOTE_ADDRESS, tables=TIME_TABLE + format_camera_ring(1) + peer_table)
    start_process(make_camera_command(get_credential("b", "camera-0"), [REMOTE_ADDRESS], 2000), "camera.log")


def check_exit_code():
    create_space(["a", "b"])
    start_gateway("a", 0, GATEWAY_ADDRESS, tables=TIME_TABLE + format_camera_ring(1))
    start_file_camera(0)
    if IS_CONTROL:
        start_remote_studio()
    time.sleep(5)
    options = [*get_connection_options("a", "viewer-display"), "--position", 0, 1.5, 8, "--look-at", 0, 1, 0]
    recorder = start_process([VIEWCAST, "record", "take.mcap", *options, "--duration-s", 12], "record.log")
    if not IS_CONTROL:
        time.sleep(5)
        start_remote_studio()
    exit_code = recorder.wait()
    frame_counts = dict(re.findall(r"^(\w/0): (\d+) frames", Path("record.log").read_text(), re.MULTILINE))
    require_condition(len(frame_counts) == 2, f"expected two recorded streams, got {frame_counts}")
    expected_code = 0 if IS_CONTROL else 1
    return (
        exit_code == expected_code,
        f"exit code {expected_code}",
        f"{exit_code}, with the frame counts {frame_counts}",
    )


run_case(check_exit_code)
