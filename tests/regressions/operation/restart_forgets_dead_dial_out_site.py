"""The only other site, which has no public address, crashes. Then the remaining site's only gateway is restarted.

Expected: the status still names the dead site. The control has no restart.
"""

import signal
import time

from harness.case import IS_CONTROL, run_case, wait_for_precondition
from harness.wan_space import WanSpace


def check_problems():
    space = WanSpace()
    space.add_site("a", time_keys="wall_clock_error_ms = 1")
    space.add_site("b", time_keys="wall_clock_error_ms = 1", peers=["a"], is_public=False)
    space.start_sites()
    time.sleep(10)
    space.stop_process("b-0")
    wait_for_precondition(lambda: "site_down" in space.list_problem_kinds("a"), "site_down")
    if not IS_CONTROL:
        space.restart_active_gateway("a", signal.SIGTERM, 0)
    time.sleep(20)
    problems = [(problem["kind"], problem["site"]) for problem in space.read_status("a")["problems"]]
    return any(site == "b" for _, site in problems), "a problem of site b", problems


run_case(check_problems)
