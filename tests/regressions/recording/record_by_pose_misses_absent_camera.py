"""`record --position` ranks both cameras of a studio, and the top one never publishes.

Expected: exit code 1, because that stream is empty. The control starts both cameras.
"""

import time
from pathlib import Path

from harness.case import IS_CONTROL, require_condition, run_case, run_viewcast
from harness.loopback_space import format_camera_ring, get_connection_options, start_file_camera, start_single_site


def check_exit_code():
    start_single_site(tables=format_camera_ring(2))
    for index in [0, 1] if IS_CONTROL else [1]:
        start_file_camera(index)
    time.sleep(3)
    options = [*get_connection_options("a", "viewer-display"), "--position", 4, 1.5, 0.5, "--look-at", 0, 1, 0]
    result = run_viewcast("record", "take.mcap", *options, "--duration-s", 5, check=False)
    require_condition(Path("take.mcap").exists() and "a/0: " in result.stderr, f"a/0 is not ranked: {result.stderr}")
    expected_code = 0 if IS_CONTROL else 1
    return result.returncode == expected_code, f"exit code {expected_code}", f"{result.returncode}: {result.stderr}"


run_case(check_exit_code)
