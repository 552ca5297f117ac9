"""A camera learns that gateway 1 is revoked. Gateway 0 dies, and the camera restarts from its old bundle.

Expected: the revoked gateway gets no frame. In the control, the camera restarts from its new bundle.
"""

import shutil
import time

from harness.bundled_space import format_site, start_bundled_gateway, write_bundles
from harness.case import IS_CONTROL, require_condition, run_case, run_viewcast, start_process
from harness.clients import make_camera_command

SITE = format_site("nyc", [7400, 7401], 'camera_count = 1\nviewers = ["wall"]')
ADDRESSES = ["127.0.0.1:7400", "127.0.0.1:7401"]


def start_camera():
    command = make_camera_command("bundles/clients/nyc/camera-0/credential.pem", ADDRESSES, 1000)
    return start_process(command, "camera.log")


def receive_frame(addresses):
    options = "--credential bundles/clients/nyc/viewer-wall/credential.pem --stream nyc/0 --frame-count 1 --timeout-s 8"
    gateways = [f"--gateway={address}" for address in addresses]
    return run_viewcast("viewer", *gateways, *options.split(), "--output", "/dev/null", check=False).returncode == 0


def check_case():
    write_bundles(SITE)
    gateways = [start_bundled_gateway(f"nyc-gateway-{index}") for index in (0, 1)]
    camera = start_camera()
    require_condition(receive_frame(ADDRESSES), "no frame before the revocation")
    run_viewcast("credential", "revoke", "space", "gateway", "nyc/1")
    shutil.copy("space/revocations.crl", "nyc-gateway-0")
    time.sleep(3)
    if IS_CONTROL:
        write_bundles(SITE)
    gateways[0].kill()
    camera.kill()
    start_camera()
    has_frame = receive_frame(ADDRESSES[1:])
    return not has_frame, "no frame through the revoked gateway", "a frame" if has_frame else "none"


run_case(check_case)
