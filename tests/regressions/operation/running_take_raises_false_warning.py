"""`viewcast status` must not report a recorder that stores every frame as losing them. The control starts no take."""

import time

from harness.case import IS_CONTROL, VIEWCAST, run_case, run_viewcast, start_process, wait_for_precondition
from harness.clients import make_camera_command
from harness.single_studio import GATEWAY_ADDRESS, get_connection_options, get_credential, start_gateway, write_bundles

VIEWER_OPTIONS = ["--viewer-credential", get_credential("viewer-recorder")]


def run_take_command(*arguments, **options):
    return run_viewcast("take", *arguments, *get_connection_options("track-take"), *VIEWER_OPTIONS, **options)


def check_status():
    write_bundles("camera_count = 1")
    start_gateway()
    start_process(make_camera_command(get_credential("camera-0"), [GATEWAY_ADDRESS], 1000), "camera.log")
    options = [*get_connection_options("track-recorder"), *VIEWER_OPTIONS]
    start_process([VIEWCAST, "take", "recorder", "takes", *options], "recorder.log")
    wait_for_precondition(lambda: "idle" in run_take_command("status", check=False).stdout, "the recorder")
    if not IS_CONTROL:
        run_take_command("start")
    time.sleep(12)
    lines = run_viewcast("status", check=False).stdout.splitlines()
    if not IS_CONTROL:
        run_take_command("stop")
    warnings = [line.strip() for line in lines if "warning" in line and "recorder" in line]
    return bool(lines) and not warnings, "no warning about the recorder", str(warnings)


run_case(check_status)
