"""The active gateway's packets to the only other site, 180 ms away, are lost, 10 times. Those in the other direction
arrive.

Expected: the viewers' inter-coded streams resume within 1 s.
"""

import time

from harness.case import IS_CONTROL, run_case
from harness.wan_space import WanSpace


def check_gaps():
    space = WanSpace()
    space.add_mesh("ab", delay_ms=40 if IS_CONTROL else 180, gateway_count=2)
    space.start_sites()
    for site in "ab":
        space.start_cameras(site, layer_sizes=[5000], keyframe_interval=60)
    logs = {"b/0": space.open_viewer("a", ["b/0"]), "a/0": space.open_viewer("b", ["a/0"])}
    for stream, log in logs.items():
        log.require_frames(stream, 75)
    gaps_s = []
    for _ in range(10):
        space.set_blocked_paths([(f"10.2.1.{space.find_active_index('a') + 1}", "10.1.2.0/24")])
        cut_time = time.monotonic()
        time.sleep(2)
        space.set_blocked_paths([])
        time.sleep(1.5)
        gaps_s.append(max(log.get_longest_gap_s(stream, cut_time) for stream, log in logs.items()))
        time.sleep(1.5)
    return max(gaps_s) <= 1, "gaps of at most 1 s", gaps_s


run_case(check_gaps, expected_failure="intermittent")
