"""A studio's only gateway dies, and its credential is revoked (control: it is not). The studio stays in its neighbour's
`[[peers]]`, by address.

Expected (configuration.md): only a site that is both revoked and removed leaves the status, so its alarm stays.
"""

import shutil
import signal
import time

from harness.case import IS_CONTROL, run_case, run_viewcast, wait_for_precondition
from harness.wan_space import WanSpace


def check_alarm():
    space = WanSpace()
    space.add_mesh("ab")
    space.start_sites()
    time.sleep(4)
    space.stop_process("a-0")
    wait_for_precondition(lambda: "site_down" in space.list_problem_kinds("b"), "the problem site_down")
    if not IS_CONTROL:
        run_viewcast("credential", "revoke", "space", "gateway", "a/0")
        shutil.copy("space/revocations.crl", "b-0/revocations.crl")
        space.processes["b-0"].send_signal(signal.SIGHUP)
    time.sleep(8)
    problems = [(problem["severity"], problem["kind"]) for problem in space.read_status("b")["problems"]]
    return any(severity == "critical" for severity, _ in problems), "a critical problem", problems


run_case(check_alarm)
