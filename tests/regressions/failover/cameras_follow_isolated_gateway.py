"""A standby loses its sibling and the other site, but still reaches its studio's clients. The active gateway loses only
that standby.

Expected: the other site keeps getting the studio's stream. In the control, the standby loses only its sibling.
"""

import time

from harness.case import IS_CONTROL, run_case
from harness.wan_space import WanSpace


def check_delivery():
    space = WanSpace()
    space.add_mesh("ab", delay_ms=30, gateway_count=2)
    space.start_sites()
    space.start_cameras("a")
    viewer = space.open_viewer("b", ["a/0"])
    viewer.require_frames("a/0", 60)
    active_number = space.find_active_index("a") + 1
    standby_number = 3 - active_number
    active, standby = f"10.1.1.{active_number}", f"10.1.1.{standby_number}"
    paths = [(active, standby), (standby, active)]
    if not IS_CONTROL:
        paths += [(f"10.2.1.{standby_number}", "10.1.2.0/24"), ("10.2.2.0/24", standby)]
    space.set_blocked_paths(paths)
    time.sleep(15)
    return viewer.check_recent_delivery(["a/0"])


run_case(check_delivery)
