"""A site's gateways have lost each other. Three times, the one with the higher term stops receiving the packets of site
b for 5 s, and the other one those of site c.

Expected: a relay restores the stream at b within 1 s. In the control, the packets of c keep arriving.
"""

import time

from harness.case import IS_CONTROL, run_case
from harness.wan_space import WanSpace


def check_recovery():
    space = WanSpace()
    space.add_mesh("abc", delay_ms=30, gateway_count=2)
    space.start_sites()
    for site in "ab":
        space.start_cameras(site)
        space.start_track(site, "music")
    space.open_subscriber("a", ["b/music"])
    space.open_subscriber("b", ["a/music"])
    space.open_viewer("a", ["b/0"])
    viewer = space.open_viewer("b", ["a/0"])
    viewer.require_frames("a/0", 60)
    active_number = space.find_active_index("a") + 1
    active, standby = f"10.1.1.{active_number}", f"10.1.1.{3 - active_number}"
    paths = [(active, standby), (standby, active)]
    site_paths = [("10.2.2.0/24", standby)] + ([] if IS_CONTROL else [("10.2.3.0/24", active)])
    gaps_s = []
    for _ in range(3):
        space.set_blocked_paths(paths)
        time.sleep(5)
        start_time = time.monotonic()
        space.set_blocked_paths(paths + site_paths)
        time.sleep(5)
        gaps_s.append(viewer.get_longest_gap_s("a/0", start_time))
    return max(gaps_s) < 1, "gaps under 1 s", f"{gaps_s} s"


run_case(check_recovery)
