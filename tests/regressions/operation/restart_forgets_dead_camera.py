"""A camera without a pose dies, and its gateway restarts.

Expected: the status still has a problem for the camera. The control has no restart.
"""

import time
from pathlib import Path

from harness.bundled_space import format_site, start_bundled_gateway, write_bundles
from harness.case import IS_CONTROL, run_case, start_process, wait_until
from harness.clients import ViewerLog, make_camera_command, read_status

ADDRESSES = ["127.0.0.1:7400"]


def check_alarm():
    write_bundles(format_site("nyc", [7400], 'viewers = ["wall"]\ncamera_count = 1'))
    # Without this line of its file, the gateway knows the camera only from its state directory.
    path = Path("bundles/gateways/nyc-gateway-0/gateway.toml")
    path.write_text(path.read_text().replace("# Expected: camera_count = 1\n", ""))
    gateway = start_bundled_gateway("nyc-gateway-0")
    command = make_camera_command("bundles/clients/nyc/camera-0/credential.pem", ADDRESSES, 1000)
    camera = start_process(command, "camera.log")
    ViewerLog(ADDRESSES, "bundles/clients/nyc/viewer-wall/credential.pem", ["nyc/0"]).require_frames("nyc/0")
    camera.kill()
    if not IS_CONTROL:
        gateway.terminate()
        gateway.wait()
        start_bundled_gateway("nyc-gateway-0")
    time.sleep(5)
    has_alarm = wait_until(lambda: any(entry["subject"] == "camera 0" for entry in read_status(8400)["problems"]), 15)
    return has_alarm, "a problem for camera 0", str([entry["kind"] for entry in read_status(8400)["problems"]])


run_case(check_alarm)
