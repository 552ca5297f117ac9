"""A site's gateway 0 has a time reference, and its gateway 1 has time.source = "none". Gateway 0 crashes and restarts.

Expected (time.md: without readings, viewers get the top-ranked site if its round trip fits): streams still cross the 20
ms link.
"""

import time

from harness.case import IS_CONTROL, run_case
from harness.wan_space import WanSpace


def check_delivery():
    space = WanSpace()
    space.add_mesh("ab", gateway_count=2)
    space.start_gateway("a", 0)
    space.start_sites("b")
    time.sleep(2)
    time_keys = space.sites["a"]["time_keys"]
    space.sites["a"]["time_keys"] = time_keys if IS_CONTROL else 'source = "none"'
    space.start_gateway("a", 1)
    space.sites["a"]["time_keys"] = time_keys
    for site in "ab":
        space.start_cameras(site)
    logs = {"b/0": space.open_viewer("a", ["b/0"]), "a/0": space.open_viewer("b", ["a/0"])}
    for stream, log in logs.items():
        log.require_frames(stream, 60)
    space.stop_process("a-0")
    time.sleep(1)
    space.start_gateway("a", 0)
    time.sleep(22)
    counts = {stream: log.count_frames(stream, 10) for stream, log in logs.items()}
    return min(counts.values()) >= 135, "135 of 150 frames in each direction", counts


run_case(check_delivery, expected_failure="intermittent")
