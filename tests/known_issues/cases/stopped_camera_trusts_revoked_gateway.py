"""A gateway is revoked while a camera is stopped. The camera starts from its old bundle, and reaches only that one.

Expected: the camera refuses the revoked gateway. In the control, the camera starts from its new bundle.
"""

from pathlib import Path

from harness.bundled_space import format_site, start_bundled_gateway, write_bundles
from harness.case import IS_CONTROL, run_case, run_viewcast, start_process, wait_for_precondition, wait_until
from harness.clients import make_camera_command


def check_connection():
    site_table = format_site("nyc", [7400, 7401], "camera_count = 1")
    write_bundles(site_table)
    start_bundled_gateway("nyc-gateway-1")
    log_path = Path("nyc-gateway-1.log")
    wait_for_precondition(lambda: "role: active" in log_path.read_text(), "the gateway's start")
    run_viewcast("credential", "revoke", "space", "gateway", "nyc/1")
    if IS_CONTROL:
        write_bundles(site_table)
    credential = "bundles/clients/nyc/camera-0/credential.pem"
    start_process(make_camera_command(credential, ["127.0.0.1:7401"], 1000), "camera.log")
    is_connected = wait_until(lambda: "camera nyc/0: connected" in log_path.read_text(), 8)
    return not is_connected, "no session with the revoked gateway", "a session" if is_connected else "none"


run_case(check_connection, expected_failure="intermittent")
