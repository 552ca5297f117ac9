"""A standby has lost its sibling and the other site, and the cameras have returned to that sibling. The operator then
stops the isolated gateway with SIGTERM.

Expected: the other site keeps getting the studio's stream. In the control, the gateway gets SIGKILL.
"""

import signal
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
    standby_index = 1 - space.find_active_index("a")
    active, standby = f"10.1.1.{2 - standby_index}", f"10.1.1.{standby_index + 1}"
    space.set_blocked_paths(
        [(active, standby), (standby, active), (f"10.2.1.{standby_index + 1}", "10.1.2.0/24"), ("10.2.2.0/24", standby)]
    )
    time.sleep(4)
    start_time = time.monotonic()
    space.stop_process(f"a-{standby_index}", signal.SIGKILL if IS_CONTROL else signal.SIGTERM)
    time.sleep(2)
    gap_s = viewer.get_longest_gap_s("a/0", start_time)
    return gap_s < 0.4, "a gap under 0.4 s", f"{gap_s} s"


run_case(check_delivery)
