"""A camera that has published is revoked and removed from the space file, and the gateway reloads its bundle.

Expected: the status no longer warns of it.
"""

import signal
import time

from harness.bundled_space import copy_gateway_bundle, format_site, start_bundled_gateway, write_bundles
from harness.case import IS_CONTROL, run_case, run_viewcast, start_process
from harness.clients import make_camera_command, read_status


def check_problems():
    write_bundles(format_site("nyc", [7400], "camera_count = 2"))
    gateway = start_bundled_gateway("nyc-gateway-0")
    for index in range(1 if IS_CONTROL else 2):
        credential = f"bundles/clients/nyc/camera-{index}/credential.pem"
        camera = start_process(make_camera_command(credential, ["127.0.0.1:7400"], 1000), f"camera-{index}.log")
    time.sleep(5)
    if not IS_CONTROL:
        camera.terminate()
    run_viewcast("credential", "revoke", "space", "camera", "nyc/1")
    write_bundles(format_site("nyc", [7400], "camera_count = 1"))
    copy_gateway_bundle("nyc-gateway-0")
    gateway.send_signal(signal.SIGHUP)
    time.sleep(25)
    warnings = [
        problem["description"] for problem in read_status(8400)["problems"] if problem["kind"] == "camera_offline"
    ]
    return not warnings, "no camera_offline", warnings


run_case(check_problems)
