"""A 100 Mbps uplink with a 5 ms queue carries 43 Mbps, falls to 3 Mbps for 6 s, and recovers.

Expected: 2 s after the recovery, no stream is still refused for a full line.
"""

import time

from harness.case import IS_CONTROL, run_case
from harness.wan_space import WanSpace

STREAMS = [f"a/{index}" for index in range(6)]


def check_refusals():
    space = WanSpace()
    space.add_mesh("ab", delay_ms=180, camera_count=6, uplink_mbps=100)
    space.limit_rate("a", 100)
    space.start_sites()
    space.start_cameras("a", layer_sizes=[60_000], size_jitter=0.1)
    log = space.open_viewer("b", STREAMS)
    log.require_frames("a/5", 75)
    if not IS_CONTROL:
        space.limit_rate("a", 3, queue_ms=5)
    time.sleep(6)
    space.limit_rate("a", 100, queue_ms=5)
    recovery_time = time.monotonic()
    time.sleep(15)
    refusals = [refusal for stream in STREAMS for refusal in log.list_refusals(stream, recovery_time)]
    duration_s = max(
        (refusal.end_time - recovery_time for refusal in refusals if refusal.reason == "bandwidth"), default=0
    )
    return duration_s < 2.1, "no bandwidth refusal after 2 s", f"one after {duration_s:.1f} s"


run_case(check_refusals, expected_failure="intermittent")
