"""After `air off`, a gateway restarts with a backup of its air state from before, and reaches no peer.

Expected: the site is still off the air. The control keeps the current file.
"""

from pathlib import Path

from harness.bundled_space import format_site, start_bundled_gateway, write_bundles
from harness.case import IS_CONTROL, run_case, run_viewcast, wait_for_precondition

URL = "127.0.0.1:8400"


def start_gateway():
    gateway = start_bundled_gateway("nyc-gateway-0")
    wait_for_precondition(lambda: run_viewcast("air", "show", URL, check=False).returncode == 0, "a listener")
    return gateway


def check_air_state():
    write_bundles(format_site("nyc", [7400]))
    gateway = start_gateway()
    run_viewcast("air", "on", URL)
    path = wait_for_precondition(lambda: next(Path().rglob("*.air"), None), "a state file")
    backup = path.read_bytes()
    run_viewcast("air", "off", URL)
    gateway.terminate()
    gateway.wait()
    if not IS_CONTROL:
        path.write_bytes(backup)
    start_gateway()
    state = run_viewcast("air", "show", URL).stdout.strip()
    return state == "the site is off the air", "the site is off the air", state


run_case(check_air_state, expected_failure="intermittent")
