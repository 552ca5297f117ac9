"""Six streams without layers, whose key frames are 8 times the other frames, fill 85% of an uplink. An active gateway
crashes, eight times.

Expected: every stream that flowed before a crash resumes within 1 s.
"""

import signal
import time

from harness.case import IS_CONTROL, require_condition, run_case
from harness.wan_space import WanSpace

STREAMS = [f"a/{index}" for index in range(6)]


def check_gaps():
    space = WanSpace()
    space.add_mesh("ab", delay_ms=170, gateway_count=2, camera_count=6, uplink_mbps=10.5)
    space.limit_rate("a", 10.5)
    space.start_sites()
    space.start_cameras(
        "a", layer_sizes=[10_000], keyframe_interval=30, keyframe_factor=1 if IS_CONTROL else 8, size_jitter=0.1
    )
    log = space.open_viewer("b", STREAMS)
    log.require_frames("a/0", 120)
    gaps_s = []
    for site in "ab" * 4:
        crash_time = time.monotonic()
        steady_streams = [stream for stream in STREAMS if log.get_longest_gap_s(stream, crash_time - 2) < 0.25]
        space.restart_active_gateway(site, signal.SIGKILL, downtime_s=2)
        time.sleep(3)
        gaps_s.append(max((log.get_longest_gap_s(stream, crash_time) for stream in steady_streams), default=0))
        time.sleep(2)
    require_condition(max(gaps_s) > 0, "no stream flowed before a crash")
    return max(gaps_s) <= 1, "gaps of at most 1 s", gaps_s


run_case(check_gaps, expected_failure="intermittent")
