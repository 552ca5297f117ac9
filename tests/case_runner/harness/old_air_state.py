"""Restarts a lone gateway with the air state that it had before an `air off`."""

from pathlib import Path

from harness.bundled_space import format_site, start_bundled_gateway, write_bundles
from harness.case import IS_CONTROL, run_viewcast, wait_for_precondition

URL = "127.0.0.1:8400"


def start_gateway():
    gateway = start_bundled_gateway("nyc-gateway-0")
    wait_for_precondition(lambda: run_viewcast("air", "show", URL, check=False).returncode == 0, "a listener")
    return gateway


def check_old_air_state(save_file, restore_file):
    """Both functions take a source path and a destination path. The control restores nothing."""
    write_bundles(format_site("nyc", [7400], "# starts_off_air has its default."))
    gateway = start_gateway()
    run_viewcast("air", "on", URL)
    path = wait_for_precondition(lambda: next(Path().rglob("*.air"), None), "a state file")
    save_file(path, "backup")
    run_viewcast("air", "off", URL)
    gateway.terminate()
    gateway.wait()
    if not IS_CONTROL:
        restore_file("backup", path)
    start_gateway()
    state = run_viewcast("air", "show", URL).stdout.splitlines()[0]
    return state == "the site is off the air", "the site is off the air", state
