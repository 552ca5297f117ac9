"""An uplink with a queue of 15 ms falls from 200 to 3 Mbps for 1.5 s, twice, under two streams of 3.6 Mbps.

Expected: the top rank returns within 2.5 s of the line's recovery. The control's queue has 100 ms.
"""

import time

from harness.case import IS_CONTROL, run_case
from harness.wan_space import WanSpace

QUEUE_MS = 100 if IS_CONTROL else 15


def check_recoveries():
    space = WanSpace()
    space.add_mesh("ab", delay_ms=40, camera_count=2)
    space.start_sites()
    space.start_cameras("a", layer_sizes=[30_000])
    viewer = space.open_viewer("b", ["a/0", "a/1"])
    viewer.require_frames("a/0", 75)
    gaps_s = []
    for _ in range(2):
        space.limit_rate("a", 3, queue_ms=QUEUE_MS)
        time.sleep(1.5)
        space.limit_rate("a", 200, queue_ms=QUEUE_MS)
        recovery_time = time.monotonic()
        time.sleep(8)
        gaps_s.append(viewer.get_longest_gap_s("a/0", recovery_time))
    return max(gaps_s) < 2.5, "gaps of under 2.5 s after the recoveries", gaps_s


run_case(check_recoveries)
