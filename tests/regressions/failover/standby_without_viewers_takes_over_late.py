"""The only viewer of site a, which has the lower id, is outside the studio and cannot reach the standby. The active
gateway then loses both gateways of site b, which no takeover there can repair. The sites are 150 ms apart.

Expected: the viewer at b resumes within 1 s. In the control, the viewer of a reaches both gateways.
"""

import time

from harness.case import IS_CONTROL, run_case
from harness.wan_space import WanSpace


def check_recovery():
    space = WanSpace()
    space.add_mesh("ab", delay_ms=150, gateway_count=2)
    space.start_sites()
    space.start_cameras("a")
    space.open_viewer("a", ["a/0"], gateways=space.get_addresses("a", 2))
    viewer = space.open_viewer("b", ["a/0"])
    viewer.require_frames("a/0", 45)
    index = space.find_active_index("a")
    paths = [] if IS_CONTROL else [("10.2.0.0/24", f"10.1.1.{2 - index}")]
    space.set_blocked_paths(paths)
    time.sleep(5)
    start_time = time.monotonic()
    space.set_blocked_paths([*paths, (f"10.2.1.{index + 1}", "10.1.2.0/24"), ("10.2.2.0/24", f"10.1.1.{index + 1}")])
    time.sleep(4)
    gap_s = viewer.get_longest_gap_s("a/0", start_time)
    return gap_s < 1, "a gap under 1 s", f"{gap_s} s"


run_case(check_recovery)
