"""The browsers' credential is replaced by another site's, and the gateway gets SIGHUP. The control's replacement is a
camera's credential, which is invalid too.

Expected (configuration.md): a reload refuses the files that `--check` refuses, and keeps the old ones in force.
"""

import http.client
import shutil
import signal
from pathlib import Path

from harness.browser import HTTP_PORT, format_http_table
from harness.case import IS_CONTROL, require_condition, run_case, run_viewcast, wait_for_precondition
from harness.loopback_space import GATEWAY_ADDRESS, TIME_TABLE, create_space, get_credential, start_gateway


def read_admission():
    connection = http.client.HTTPConnection("127.0.0.1", HTTP_PORT, timeout=10)
    connection.request("GET", "/api/viewer")
    return connection.getresponse().read().decode().strip()


def check_reload():
    create_space(["a", "b"])
    gateway = start_gateway("a", 0, GATEWAY_ADDRESS, tables=TIME_TABLE + format_http_table())
    wait_for_precondition(lambda: "serves" in Path("a-0.log").read_text(), "the HTTP listener")
    expected = read_admission()
    replacement = get_credential("a", "camera-0") if IS_CONTROL else get_credential("b", "viewer-display")
    shutil.copy(replacement, get_credential("a", "viewer-display"))
    result = run_viewcast("gateway", "a-0.toml", "--check", check=False)
    require_condition(result.returncode == 2, f"--check has exit code {result.returncode}")
    gateway.send_signal(signal.SIGHUP)
    wait_for_precondition(lambda: "reload" in Path("a-0.log").read_text(), "the reload")
    actual = read_admission()
    return actual == expected, f"the earlier answer {expected!r}", repr(actual)


run_case(check_reload)
