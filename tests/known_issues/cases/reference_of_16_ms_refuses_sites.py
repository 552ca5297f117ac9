"""Three sites have triggered cameras and references with an error of 16 ms, time.md's figure for Internet NTP.

Expected (time.md: viewers then get "all triggered cameras"): all three sites are delivered.
"""

import time

from harness.case import IS_CONTROL, run_case
from harness.wan_space import WanSpace

STREAMS = ["a/0", "b/0", "c/0"]


def check_delivery():
    space = WanSpace()
    space.add_mesh("abc", delay_ms=40, time_keys=f"wall_clock_error_ms = {14 if IS_CONTROL else 16}")
    space.start_sites()
    for site in "abc":
        space.start_cameras(site)
    log = space.open_viewer("c", STREAMS)
    log.require_frames("a/0")
    time.sleep(18)
    return log.check_recent_delivery(STREAMS)


run_case(check_delivery, expected_failure="intermittent")
