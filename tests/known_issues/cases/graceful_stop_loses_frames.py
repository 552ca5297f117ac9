"""Six intra-coded streams slightly exceed an uplink, and have little slack on a 180 ms link. The active gateway gets
SIGTERM and restarts, 12 times.

Expected: streams that were steady lose no more frames at the handovers than between them. The comparison is
statistical.
"""

import itertools
import signal
import time

from harness.case import IS_CONTROL, run_case
from harness.wan_space import WanSpace

STREAMS = [f"a/{index}" for index in range(6)]


def count_lost_frames(log, start_time):
    """Counts the losses of the 1.5 s after `start_time`, in the streams that lost none in the 1.5 s before."""
    lost_count = 0
    for stream in STREAMS:
        losses = [
            (second.time - start_time, second.sequence - first.sequence - 1)
            for first, second in itertools.pairwise(log.frames[stream][:])
        ]
        earlier_counts = [count for offset_s, count in losses if -1.5 <= offset_s < 0]
        if len(earlier_counts) >= 20 and not any(earlier_counts):
            lost_count += sum(count for offset_s, count in losses if 0 <= offset_s < 1.5)
    return lost_count


def check_losses():
    space = WanSpace()
    space.add_mesh("ab", delay_ms=180, gateway_count=2, camera_count=6, uplink_mbps=17)
    space.limit_rate("a", 17)
    space.start_sites()
    space.start_cameras("a", layer_sizes=[24_000], size_jitter=0.1)
    space.set_camera_options("a", publish_delay_us=50_000)
    log = space.open_viewer("b", STREAMS)
    log.require_frames("a/2", 135)
    stop_times = []
    for _ in range(12):
        stop_times.append(time.monotonic())
        if not IS_CONTROL:
            space.restart_active_gateway("a", signal.SIGTERM, downtime_s=0.3)
        time.sleep(max(0, stop_times[-1] + 4.011 - time.monotonic()))
    stop_counts = [count_lost_frames(log, stop_time) for stop_time in stop_times]
    baseline_counts = [count_lost_frames(log, stop_time + 2.5) for stop_time in stop_times]
    return (
        sum(stop_counts) <= sum(baseline_counts) + 2,
        f"losses like those between the stops, {baseline_counts}",
        stop_counts,
    )


run_case(check_losses, expected_failure="intermittent")
