"""An uplink falls twice from 200 to 3 Mbps, under two streams of 3.6 Mbps."""

import time

from harness.wan_space import WanSpace


def check_recoveries(queue_ms, dip_duration_s):
    space = WanSpace()
    space.add_mesh("ab", delay_ms=40, camera_count=2)
    space.start_sites()
    space.start_cameras("a", layer_sizes=[30_000])
    viewer = space.open_viewer("b", ["a/0", "a/1"])
    viewer.require_frames("a/0", 75)
    gaps_s = []
    for _ in range(2):
        space.limit_rate("a", 3, queue_ms=queue_ms)
        time.sleep(dip_duration_s)
        space.limit_rate("a", 200, queue_ms=queue_ms)
        recovery_time = time.monotonic()
        time.sleep(8)
        gaps_s.append(viewer.get_longest_gap_s("a/0", recovery_time))
    return max(gaps_s) < 2.5, "gaps of under 2.5 s after the recoveries", gaps_s
