"""A camera of 15 Mbps publishes at once, ignores its advice, and has a link of 10 Mbps to its gateway.

Expected: the status does not say that the camera publishes late. The control has 100 Mbps.
"""

import time

from harness.case import IS_CONTROL, run_case
from harness.wan_space import WanSpace


def check_cause():
    space = WanSpace()
    space.add_mesh("ab", delay_ms=60)
    space.start_sites()
    link_mbps = 100 if IS_CONTROL else 10
    space.sites["cameras"] = {"number": 0}
    space.set_link("cameras", "a", delay_ms=1)
    space.limit_rate("cameras", link_mbps, "a", queue_ms=100)
    space.start_cameras("a", gateways=space.get_addresses("a", 2), layer_sizes=[125_000], keyframe_interval=0)
    space.open_viewer("b", ["a/0"])
    time.sleep(20)
    problems = [problem["description"] for problem in space.read_status("b")["problems"]]
    return not any("after capture" in text for text in problems), "no late publication", str(problems)


run_case(check_cause)
