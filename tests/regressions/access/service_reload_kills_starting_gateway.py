"""The service's ExecReload lines run as soon as the gateway is executed, when a unit of Type=exec counts as started.

Expected: the gateway keeps running. The control waits 0.5 s before the reload.
"""

import re
import time

from harness.case import IS_CONTROL, SOURCE_DIRECTORY, VIEWCAST, run_case, run_command
from harness.loopback_space import GATEWAY_ADDRESS, TIME_TABLE, create_space, start_gateway

START_COUNT = 10


def check_exit_codes():
    create_space(["a"])
    unit = (SOURCE_DIRECTORY / "packaging/viewcast-gateway.service").read_text()
    script = " && ".join(re.findall(r"^ExecReload=(.*)", unit, re.MULTILINE)).replace("/bin/kill", "kill")
    script = script.replace("/usr/bin/viewcast", VIEWCAST).replace("/etc/viewcast/gateway.toml", "a-0.toml")
    exit_codes = []
    for _ in range(START_COUNT):
        gateway = start_gateway("a", 0, GATEWAY_ADDRESS, tables=TIME_TABLE)
        time.sleep(0.5 if IS_CONTROL else 0)
        run_command("sh", "-c", f"MAINPID={gateway.pid}; {script}")
        time.sleep(0.5)
        exit_codes.append(gateway.poll())
        gateway.kill()
        gateway.wait()
    return exit_codes == [None] * START_COUNT, "no exit", f"the exit codes {exit_codes}"


run_case(check_exit_codes)
