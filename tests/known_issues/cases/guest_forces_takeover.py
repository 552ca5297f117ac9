"""A guest opens viewers that connect only to a site's standby.

Expected: the healthy active gateway, which reaches every member, stays active.
"""

from harness.case import IS_CONTROL, run_case, run_viewcast, wait_until
from harness.clients import ViewerLog
from harness.wan_space import WanSpace


def check_roles():
    space = WanSpace()
    space.add_mesh("a", gateway_count=2)
    space.start_sites()
    space.start_cameras("a")
    space.open_viewer("a", ["a/0"]).require_frames("a/0", 75)
    active_index, addresses = space.find_active_index("a"), space.get_addresses("a")
    run_viewcast("credential", "issue", "space", "viewer", "a/guest", "--sites", "a", "--expires", "1h")
    gateways = addresses if IS_CONTROL else [addresses[1 - active_index]]
    for _ in range(4):
        ViewerLog(gateways, space.get_credential("viewer", "a", "guest"), ["a/0"])
    has_takeover = wait_until(lambda: space.is_active("a", 1 - active_index), 15)
    return not has_takeover, "no takeover", f"has_takeover = {has_takeover}"


run_case(check_roles, expected_failure="intermittent")
