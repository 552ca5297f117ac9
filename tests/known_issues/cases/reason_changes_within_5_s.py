"""A stream is too large for its uplink, and its camera's publish delay alternates between 0 and 400 ms.

Expected (playout.md): reasons other than outages replace each other at most every 5 s.
"""

import itertools
import time

from harness.case import IS_CONTROL, run_case, wait_for_precondition
from harness.wan_space import WanSpace


def is_load_refusal(refusal):
    return refusal.reason == "bandwidth" or refusal.cause == "slow_camera"


def check_reasons():
    space = WanSpace()
    space.add_mesh("ab", uplink_mbps=3)
    space.limit_rate("a", 3)
    space.start_sites()
    space.start_cameras("a", layer_sizes=[50_000])
    log = space.open_viewer("b", ["a/0"])
    wait_for_precondition(lambda: log.statuses.get("a/0", "").startswith("bandwidth"), "a refusal for bandwidth")
    time.sleep(3)
    for index in range(4):
        space.set_camera_options("a", publish_delay_us=0 if IS_CONTROL and index % 2 else 400_000)
        time.sleep(3)
        space.set_camera_options("a", publish_delay_us=0)
        time.sleep(4)
    change_times = [
        second.start_time
        for first, second in itertools.pairwise(log.list_refusals("a/0"))
        if first.reason != second.reason and is_load_refusal(first) and is_load_refusal(second)
    ]
    intervals_s = [round(second - first, 2) for first, second in itertools.pairwise(change_times)]
    return all(interval_s > 4.9 for interval_s in intervals_s), "5 s between changes of the reason", f"{intervals_s} s"


run_case(check_reasons, expected_failure="intermittent")
