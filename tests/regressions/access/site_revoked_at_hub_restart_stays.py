"""Sites b and c dial only site a. Site c crashes and is revoked. The gateway of a gets the list during a restart
(control: before it).

Expected: site b stops calling c down.
"""

import shutil
import signal
import time

from harness.case import IS_CONTROL, run_case, run_viewcast, wait_for_precondition, wait_until
from harness.wan_space import WanSpace


def check_alarm():
    space = WanSpace()
    space.add_site("a", camera_count=1)
    for site in "bc":
        space.add_site(site, camera_count=1, peers=["a"], is_public=False)
    space.start_sites()
    time.sleep(12)
    space.stop_process("c-0")
    wait_for_precondition(lambda: "site_down" in space.list_problem_kinds("b"), "the problem site_down")
    run_viewcast("credential", "revoke", "space", "gateway", "c/0")
    if IS_CONTROL:
        shutil.copy("space/revocations.crl", "a-0")
        time.sleep(3)
    space.stop_process("a-0", signal.SIGTERM)
    shutil.copy("space/revocations.crl", "a-0")
    space.start_gateway("a", 0)
    time.sleep(11)
    is_removed = wait_until(lambda: "site_down" not in space.list_problem_kinds("b"), 5)
    return is_removed, "no site_down", space.list_problem_kinds("b")


run_case(check_alarm)
