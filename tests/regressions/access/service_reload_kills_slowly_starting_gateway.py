"""The service's ExecReload lines run during a delay of 1 s before the gateway's main function, as with a slow disk.

Expected: the gateway keeps running and confirms the reload. The control reloads after the delay.
"""

import re
import sys
from pathlib import Path

from harness.case import (
    IS_CONTROL,
    SOURCE_DIRECTORY,
    VIEWCAST,
    run_case,
    run_command,
    start_process,
    wait_for_precondition,
)
from harness.loopback_space import start_single_site

# Not a shell: dash blocks all signals while it starts `sleep`, which the reload would take for the gateway's mask.
DELAYED_EXEC = "import os, sys, time; time.sleep(1); os.execv(sys.argv[1], sys.argv[1:])"


def check_reload():
    first_gateway = start_single_site()  # Writes a-0.toml.
    first_gateway.kill()
    first_gateway.wait()
    gateway = start_process([sys.executable, "-c", DELAYED_EXEC, VIEWCAST, "gateway", "a-0.toml"], "gateway.log")
    if IS_CONTROL:
        wait_for_precondition(lambda: "listens on" in Path("gateway.log").read_text(), "the gateway's start")
    unit = (SOURCE_DIRECTORY / "packaging/viewcast-gateway.service").read_text()
    unit = unit.replace("/usr/bin/viewcast", VIEWCAST).replace("/etc/viewcast/gateway.toml", "a-0.toml")
    for command in re.findall(r"^ExecReload=(.*)", unit, re.MULTILINE):
        run_command("sh", "-c", f"MAINPID={gateway.pid}; {command}")
    wait_for_precondition(
        lambda: gateway.poll() is not None or "reloaded" in Path("gateway.log").read_text(), "the reload or an exit"
    )
    return gateway.poll() is None, "no exit", f"the exit code {gateway.poll()}"


run_case(check_reload)
