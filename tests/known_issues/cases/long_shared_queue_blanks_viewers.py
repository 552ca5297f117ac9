"""Four viewers with four streams each share a link that falls to 10 of their 24 Mbps, and has a queue of 500 ms.

Expected: each viewer's top stream resumes within 2 s.
"""

import time

from harness.case import IS_CONTROL, run_case
from harness.wan_space import WanSpace

STREAMS = [f"a/{index}" for index in range(4)]


def check_gaps():
    space = WanSpace()
    space.add_mesh("a", camera_count=4)
    space.start_sites()
    space.start_cameras("a", layer_sizes=[12_500])
    space.set_link("a", None, 1)
    logs = [space.open_viewer("a", STREAMS, gateways=space.get_addresses("a", 2)) for _ in range(4)]
    for log in logs:
        log.require_frames("a/3", 60)
    space.limit_rate("a", 100 if IS_CONTROL else 10, queue_ms=500)
    start_time = time.monotonic()
    time.sleep(25)
    gaps_s = [log.get_longest_gap_s("a/0", start_time) for log in logs]
    return max(gaps_s) <= 2, "gaps of at most 2 s", f"{gaps_s} s, with {[log.statuses['a/0'] for log in logs]}"


run_case(check_gaps, expected_failure="intermittent")
