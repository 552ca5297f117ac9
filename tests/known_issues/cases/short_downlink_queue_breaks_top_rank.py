"""A viewer ranks two streams of 3.6 Mbps from each of three sites. Its site's downlink then falls from the configured
200 Mbps to 14 Mbps, behind a shaper with a queue of 10 ms. The control has a queue of 60 ms.

Expected: 5 s later the lower ranks are refused, and the top two get 90% of their frames.
"""

import time

from harness.case import IS_CONTROL, require_feature, run_case, run_command
from harness.wan_space import WanSpace

STREAMS = [f"{site}/{index}" for index in range(2) for site in "abc"]


def limit_downlink(site_number, rate_mbps, queue_ms):
    """All paths have the same delay, so a queue before the emulator is equivalent to one after it."""
    require_feature("the htb qdisc", "tc", "qdisc", "add", "dev", "wan", "root", "handle", "1:", "htb")
    for command in (
        "class add dev wan parent 1: classid 1:3 htb rate 1gbit quantum 1500",
        f"qdisc add dev wan parent 1:3 tbf rate {rate_mbps}mbit burst 3000 latency {queue_ms}ms",
        f"filter add dev wan parent 1: protocol ip u32 match ip dst 10.2.{site_number}.0/24 flowid 1:3",
    ):
        run_command("tc", *command.split())


def check_top_rank():
    space = WanSpace()
    space.add_mesh("abcd", delay_ms=40, camera_count=2, downlink_mbps=200)
    space.start_sites()
    for site in "abc":
        space.start_cameras(site, layer_sizes=[30_000], size_jitter=0.1)
    log = space.open_viewer("d", STREAMS)
    log.require_frames(STREAMS[-1], 75)
    limit_downlink(space.sites["d"]["number"], 14, 60 if IS_CONTROL else 10)
    time.sleep(20)
    counts = [log.count_frames(stream, 15) for stream in STREAMS]
    return min(counts[:2]) >= 202, "202 of 225 frames of ranks 1 and 2", f"{counts} by rank, with {log.statuses}"


run_case(check_top_rank, expected_failure="intermittent")
