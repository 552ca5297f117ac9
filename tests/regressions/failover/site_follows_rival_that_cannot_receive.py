"""A site's two gateways lose each other, so both are active. The one with the higher term then stops receiving the
other site's packets, but can still send.

Expected: its site's viewer gets a remote stream through the other gateway within 3 s. In the control, the gateway can
neither receive nor send.
"""

import time

from harness.case import IS_CONTROL, run_case
from harness.wan_space import WanSpace


def check_delivery():
    space = WanSpace()
    space.add_mesh("ab", delay_ms=30, gateway_count=2)
    space.start_sites()
    space.start_cameras("a")
    space.start_cameras("b")
    space.open_viewer("b", ["a/0"])
    viewer = space.open_viewer("a", ["b/0"])
    viewer.require_frames("b/0", 60)
    active_number = space.find_active_index("a") + 1
    standby_number = 3 - active_number
    active, standby = f"10.1.1.{active_number}", f"10.1.1.{standby_number}"
    paths = [(active, standby), (standby, active)]
    space.set_blocked_paths(paths)
    time.sleep(3)
    paths.append(("10.2.2.0/24", standby))
    if IS_CONTROL:
        paths.append((f"10.2.1.{standby_number}", "10.1.2.0/24"))
    start_time = time.monotonic()
    space.set_blocked_paths(paths)
    time.sleep(14)
    gap_s = viewer.get_longest_gap_s("b/0", start_time)
    return gap_s < 3, "a gap below 3 s", f"{gap_s} s"


run_case(check_delivery)
