"""A studio's two gateways lose each other, so that both are active. A guest receives the other studio's track at the
gateway with the lower term. The control's guest is at the one with the higher term.

Expected (status-format.md): the source's `watchers` has the guest, or `unreported_sites` has the guest's site.
"""

import time

from harness.case import IS_CONTROL, require_condition, run_case, run_viewcast, wait_for_precondition
from harness.clients import SubscriberLog
from harness.wan_space import WanSpace


def check_watchers():
    space = WanSpace()
    space.add_mesh("ab", gateway_count=2)
    space.set_link("b", None, 20)
    space.start_sites()
    space.start_track("a", "music")
    run_viewcast("credential", "issue", "space", "viewer", "b/guest", "--expires", "1h")
    time.sleep(4)
    space.set_blocked_paths([("10.1.2.1", "10.1.2.2"), ("10.1.2.2", "10.1.2.1")])
    wait_for_precondition(lambda: "gateway_down" in space.list_problem_kinds("a"), "the problem gateway_down")
    followed_index = space.read_status("a")["gateways"][1]["active_index"]
    address = space.get_addresses("b", 2)[followed_index if IS_CONTROL else 1 - followed_index]
    messages = SubscriberLog([address], space.get_credential("viewer", "b", "guest"), ["a/music"]).messages["a/music"]
    wait_for_precondition(lambda: messages, "a message of a/music")
    for _ in range(8):
        time.sleep(1)
        status = space.read_status("a")
    require_condition(time.monotonic() - messages[-1][0] < 1, "the guest no longer receives a/music")
    actual = {key: status[key] for key in ("watchers", "unreported_sites")}
    return any(actual.values()), "the guest or its site", f"{actual} after {len(messages)} messages"


run_case(check_watchers)
