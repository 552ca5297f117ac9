"""A gateway's state directory is full, so it stores no revocation, and `air off` exits with 1.

Expected (docs/monitoring.md): the status has a warning before an operator needs `air off`. The control's directory has
free space, and its `air off` succeeds.
"""

from pathlib import Path

from harness.bundled_space import copy_gateway_bundle, format_site, write_bundles
from harness.case import (
    IS_CONTROL,
    VIEWCAST,
    require_feature,
    run_case,
    run_command,
    run_viewcast,
    start_process,
    wait_for_precondition,
    wait_until,
)
from harness.clients import read_status

HTTP_PORT = 8400


def has_warning():
    return any(problem["severity"] != "notice" for problem in read_status(HTTP_PORT)["problems"])


def check_status():
    write_bundles(format_site("nyc", [7400]))
    path = copy_gateway_bundle("nyc-gateway-0")
    require_feature("a tmpfs mount", "mount", "-t", "tmpfs", "-o", "size=256k", "tmpfs", path.with_name("state"))
    start_process([VIEWCAST, "gateway", path], "gateway.log")
    wait_for_precondition(lambda: "serves" in Path("gateway.log").read_text(), "the HTTP listener")
    if not IS_CONTROL:
        run_command("cp", "/dev/zero", path.with_name("state") / "filler", check=False)
    result = run_viewcast("air", "off", f"http://127.0.0.1:{HTTP_PORT}", "--absent=all", check=False)
    is_correct = result.returncode == 0 or wait_until(has_warning, 5)
    return is_correct, "a stored `air off`, or a warning", f"{result.stderr} and {read_status(HTTP_PORT)['problems']}"


run_case(check_status)
