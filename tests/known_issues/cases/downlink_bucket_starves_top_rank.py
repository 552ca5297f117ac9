"""A downlink falls from 18 to 8 Mbps under four streams of 3 Mbps from two sites.

Its shaper has a bucket of 100 kB and a queue of 800 ms. Expected: 25 s later, the top rank gets 90% of its frames.
The control's bucket has 8 kB.
"""

import time

from harness.case import IS_CONTROL, require_feature, run_case
from harness.wan_space import WanSpace


def run_tc(arguments):
    require_feature("tc with htb, tbf and u32", "tc", *arguments.split())


def check_top_rank():
    space = WanSpace()
    space.add_mesh("abd", delay_ms=30, camera_count=2, downlink_mbps=18)
    space.start_sites()
    for site in "ab":
        space.start_cameras(site, layer_sizes=[25_000])
    viewer = space.open_viewer("d", ["a/0", "b/0", "a/1", "b/1"])
    viewer.require_frames("b/1", 90)
    run_tc("qdisc add dev wan root handle 1: htb")
    run_tc("class add dev wan parent 1: classid 1:2 htb rate 10gbit burst 1m cburst 1m")
    run_tc(f"qdisc add dev wan parent 1:2 tbf rate 8mbit burst {'8k' if IS_CONTROL else '100k'} latency 800ms")
    run_tc("filter add dev wan parent 1: protocol ip u32 match ip dst 10.2.3.0/24 flowid 1:2")
    time.sleep(35)
    return viewer.check_recent_delivery(["a/0"])


run_case(check_top_rank, expected_failure="intermittent")
