"""A studio dies. Its neighbour's gateways restart in turn (control: they do not), and then the operator revokes it.

Expected: the status no longer calls the studio down.
"""

import shutil
import signal
import time

from harness.case import IS_CONTROL, require_condition, run_case, run_viewcast, wait_until
from harness.wan_space import WanSpace


def check_removal():
    space = WanSpace()
    space.add_site("b", gateway_count=2)
    space.add_site("old", peers=["b"])
    space.start_sites("b", "old")
    time.sleep(3)
    space.stop_process("old-0", signal.SIGKILL)

    def restart_gateways():
        for index in 0, 1:
            space.stop_process(f"b-{index}", signal.SIGTERM)
            space.start_gateway("b", index)
            time.sleep(3)

    if not IS_CONTROL:
        restart_gateways()
    require_condition(wait_until(lambda: "site_down" in space.list_problem_kinds("b"), 20), "the site is not down")
    run_viewcast("credential", "revoke", "space", "site", "old")
    for index in 0, 1:
        shutil.copy("space/revocations.crl", f"b-{index}/revocations.crl")
    restart_gateways()
    time.sleep(15)
    kinds = space.list_problem_kinds("b")
    return "site_down" not in kinds, "no site_down", kinds


run_case(check_removal)
