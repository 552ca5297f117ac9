"""The browsers' credential is revoked, and the token is then replaced and reloaded with the service's ExecReload lines.

Expected: the old token is refused, as after SIGHUP. The control revokes nothing.
"""

import re
import secrets
import shutil
import time
from pathlib import Path

from harness.case import (
    IS_CONTROL,
    SOURCE_DIRECTORY,
    VIEWCAST,
    require_condition,
    run_case,
    run_command,
    run_viewcast,
    wait_for_precondition,
)
from harness.loopback_space import GATEWAY_ADDRESS, TIME_TABLE, create_space, get_credential, start_gateway


def write_token(path):
    Path(path).touch(0o600)
    Path(path).write_text(secrets.token_hex(32))


def is_token_accepted(path):
    return run_viewcast("air", "show", "http://127.0.0.1:7480", "--token-file", path, check=False).returncode == 0


def reload_service(process_id):
    """Like systemd, stops at the first command that fails. Returns that command's error."""
    unit = (SOURCE_DIRECTORY / "packaging/viewcast-gateway.service").read_text()
    for command in re.findall(r"^ExecReload=(.*)", unit, re.MULTILINE):
        command = command.replace("/usr/bin/viewcast", VIEWCAST).replace("/etc/viewcast/gateway.toml", "a-0.toml")
        result = run_command("sh", "-c", f"MAINPID={process_id}; {command.replace('/bin/kill', 'kill')}", check=False)
        if result.returncode != 0:
            return result.stderr
    return ""


def check_withdrawal():
    create_space(["a"])
    write_token("token")
    shutil.copy("token", "old-token")
    http_table = (
        '[http]\nlisten = "127.0.0.1:7480"\ntoken_file = "token"\n'
        f'viewer_credential = "{get_credential("a", "viewer-display")}"\n'
    )
    gateway = start_gateway("a", 0, GATEWAY_ADDRESS, tables=TIME_TABLE + http_table)
    wait_for_precondition(lambda: is_token_accepted("old-token"), "the HTTP listener")
    if not IS_CONTROL:
        run_viewcast("credential", "revoke", "space", "viewer", "a/display")
        shutil.copy("space/revocations.crl", ".")
    write_token("token")
    error = reload_service(gateway.pid)
    time.sleep(2)
    require_condition(gateway.poll() is None, "the gateway has exited")
    is_accepted = is_token_accepted("old-token")
    return not is_accepted, "that the old token is refused", f"is_accepted = {is_accepted} {error}"


run_case(check_withdrawal)
