"""While site a's gateway is stopped, site c's gateway gets a new credential (control: it only restarts). Then c
crashes, and a's gateway starts.

Expected: site b keeps calling c down, because c is neither revoked nor stopped.
"""

import shutil
import signal
import time

from harness.case import IS_CONTROL, run_case, run_viewcast, wait_for_precondition, wait_until
from harness.wan_space import WanSpace


def check_alarm():
    space = WanSpace()
    space.add_mesh("abc")
    space.start_sites()
    time.sleep(12)
    space.stop_process("a-0", signal.SIGTERM)
    space.stop_process("c-0", signal.SIGTERM)
    if not IS_CONTROL:
        run_viewcast("credential", "revoke", "space", "gateway", "c/0")
        run_viewcast("credential", "issue", "space", "gateway", "c/0")
        shutil.copy("space/revocations.crl", "b-0")
    space.start_gateway("c", 0)
    space.start_cameras("c")
    space.open_viewer("b", ["c/0"]).require_frames("c/0")
    space.stop_process("c-0")
    space.start_gateway("a", 0)
    wait_for_precondition(lambda: "site_down" in space.list_problem_kinds("b"), "the problem site_down")
    is_removed = wait_until(lambda: "site_down" not in space.list_problem_kinds("b"), 13)
    return not is_removed, "site_down", space.list_problem_kinds("b")


run_case(check_alarm)
