"""`viewcast camera` runs as process 1 of a PID namespace, as in a container, and gets SIGTERM. In the control it runs
as an ordinary process.

Expected: it ends, and its exit status names the signal.
"""

import os
import signal
from pathlib import Path

from harness.bundled_space import format_site, start_bundled_gateway, write_bundles
from harness.case import IS_CONTROL, run_case, start_process, wait_for_precondition, wait_until
from harness.clients import make_camera_command


def check_case():
    write_bundles(format_site("nyc", [7400], "camera_count = 1"))
    start_bundled_gateway("nyc-gateway-0")
    command = make_camera_command("bundles/clients/nyc/camera-0/credential.pem", ["127.0.0.1:7400"], 1000)
    namespace_command = [] if IS_CONTROL else ["unshare", "--pid", "--kill-child"]
    process = start_process([*namespace_command, "env", "--default-signal", *command], "camera.log")
    wait_for_precondition(lambda: ": connected" in Path("camera.log").read_text(), "the camera's connection", 60)
    children_path = Path(f"/proc/{process.pid}/task/{process.pid}/children")
    os.kill(process.pid if IS_CONTROL else int(children_path.read_text()), signal.SIGTERM)
    wait_until(lambda: process.poll() is not None, 30)
    expected_code = -signal.SIGTERM if IS_CONTROL else 128 + signal.SIGTERM
    return process.returncode == expected_code, f"the exit code {expected_code}", process.returncode


run_case(check_case)
