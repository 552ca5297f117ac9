"""A studio behind the viewpoint of `record --position` stops after 2 s, and returns 5 s later with its stage in view.

Expected: exit code 1, because the take cannot exclude that the studio was in view meanwhile. In the control, its stage
is still behind the viewpoint.
"""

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


def start_remote_gateway(stage_z):
    tables = TIME_TABLE + format_camera_ring(1) + f'[[peers]]\naddresses = ["{GATEWAY_ADDRESS}"]\n'
    return start_gateway("b", 0, REMOTE_ADDRESS, site_keys=f"stage = [0, 0, {stage_z}]", tables=tables)


def check_exit_code():
    create_space(["a", "b"])
    start_gateway("a", 0, GATEWAY_ADDRESS, tables=TIME_TABLE + format_camera_ring(1))
    start_file_camera(0)
    gateway = start_remote_gateway(30)
    start_process(make_camera_command(get_credential("b", "camera-0"), [REMOTE_ADDRESS], 2000), "camera.log")
    time.sleep(5)
    options = [*get_connection_options("a", "viewer-display"), "--position", 0, 1.5, 8, "--look-at", 0, 1, 0]
    recorder = start_process([VIEWCAST, "record", "take.mcap", *options, "--duration-s", 13], "record.log")
    time.sleep(2)
    gateway.terminate()
    time.sleep(5)
    require_condition("b/0" not in Path("record.log").read_text(), "expected b/0 to be out of view")
    start_remote_gateway(30 if IS_CONTROL else 0)
    exit_code, log = recorder.wait(), Path("record.log").read_text()
    require_condition(("stream b/0: granted" in log) != IS_CONTROL, f"expected b/0 exactly if it is in view, got {log}")
    return exit_code == (not IS_CONTROL), "exit code 1 exactly if b returns in view", f"exit code {exit_code}: {log}"


run_case(check_exit_code)
