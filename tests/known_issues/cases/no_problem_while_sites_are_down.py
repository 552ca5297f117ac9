"""Site b dies and is reported. Then site c dies too.

Expected (monitoring.md): the status of site a, which the dashboard shows, has a problem throughout.
"""

import time

from harness.case import IS_CONTROL, run_case, wait_for_precondition, wait_until
from harness.wan_space import WanSpace


def check_problems():
    space = WanSpace()
    space.add_mesh("abc")
    space.start_sites()
    wait_for_precondition(
        lambda: space.is_active("a", 0) and len(space.read_status("a")["gateways"]) == 3, "three sites"
    )
    time.sleep(5)
    space.stop_process("b-0")
    wait_for_precondition(lambda: "site_down" in space.list_problem_kinds("a"), "site_down")
    if not IS_CONTROL:
        space.stop_process("c-0")
    is_empty = wait_until(lambda: not space.list_problem_kinds("a"), 20)
    return not is_empty, "a problem in every status", "a status without one" if is_empty else "that"


run_case(check_problems, expected_failure="intermittent")
