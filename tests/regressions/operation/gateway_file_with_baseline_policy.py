"""A gateway file names a baseline policy, whose code only viewcast-lab contains.

Expected: `viewcast gateway` runs it as viewcast-lab, and survives a reload. The control names the default policy.
"""

import signal
import time
from pathlib import Path

from harness.case import IS_CONTROL, run_case
from harness.loopback_space import GATEWAY_ADDRESS, TIME_TABLE, create_space, start_gateway


def check_program():
    create_space(["a"])
    policy, program = ("viewcast", "viewcast") if IS_CONTROL else ("hub", "viewcast-lab")
    gateway = start_gateway("a", 0, GATEWAY_ADDRESS, tables=f'{TIME_TABLE}\n[space]\npolicy = "{policy}"\n')
    time.sleep(3)
    gateway.send_signal(signal.SIGHUP)
    time.sleep(1)
    actual = Path(f"/proc/{gateway.pid}/exe").resolve().name if gateway.poll() is None else "no process"
    return actual == program, program, actual


run_case(check_program)
