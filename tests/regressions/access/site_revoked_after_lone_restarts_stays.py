"""A studio dies. The only gateways of the two other sites restart in turn (control: they do not), and then the operator
revokes it.

Expected: the status no longer calls the studio down.
"""

import shutil
import signal
import time

from harness.case import IS_CONTROL, run_case, run_viewcast, wait_for_precondition, wait_until
from harness.wan_space import WanSpace


def check_removal():
    space = WanSpace()
    space.add_mesh("ab")
    space.add_site("old", peers=["b"])
    space.start_sites()
    time.sleep(12)
    space.stop_process("old-0", signal.SIGKILL)
    for site in "" if IS_CONTROL else "ab":
        space.stop_process(f"{site}-0", signal.SIGTERM)
        space.start_gateway(site, 0)
        time.sleep(4)
    wait_for_precondition(lambda: "site_down" in space.list_problem_kinds("b"), "the problem site_down")
    run_viewcast("credential", "revoke", "space", "site", "old")
    shutil.copy("space/revocations.crl", "b-0")
    is_removed = wait_until(lambda: "site_down" not in space.list_problem_kinds("b"), 15)
    return is_removed, "no site_down", space.list_problem_kinds("b")


run_case(check_removal)
