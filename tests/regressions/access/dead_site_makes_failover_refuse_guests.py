"""The only other site lost power 15 s ago. Then the active gateway of a site with two gateways crashes.

Expected: a guest's acknowledged view survives the crash. In the control, the other site keeps running.
"""

import time

from harness.case import IS_CONTROL, run_case, run_viewcast
from harness.clients import ViewerLog
from harness.wan_space import WanSpace


def check_delivery():
    space = WanSpace()
    space.add_mesh("ab", gateway_count=2)
    space.start_sites()
    space.start_cameras("a")
    run_viewcast("credential", "issue", "space", "viewer", "a/guest", "--expires", "1h")
    log = ViewerLog(space.get_addresses("a"), space.get_credential("viewer", "a", "guest"), ["a/0"])
    log.require_frames("a/0", 45)
    if not IS_CONTROL:
        space.stop_process("b-0")
        space.stop_process("b-1")
    time.sleep(15)
    space.stop_process(f"a-{space.find_active_index('a')}")
    time.sleep(20)
    return log.check_recent_delivery(["a/0"])


run_case(check_delivery)
