"""Four inter-coded streams use 12 of an uplink's 15 Mbps. A second viewer, inside the source's studio, does not poll.

Expected (links.md: "a slow viewer delays nobody else"): the remote viewer is unaffected.
"""

import time

import viewcast
from harness.case import IS_CONTROL, run_case
from harness.wan_space import WanSpace

STREAMS = ["a/0", "a/1", "a/2", "a/3"]


def check_delivery():
    space = WanSpace()
    space.add_mesh("ab", delay_ms=100, camera_count=4, uplink_mbps=15, site_keys="uplink_limit_mbps = 15")
    space.start_sites()
    time.sleep(2)
    space.start_cameras("a", layer_sizes=[25_000], keyframe_interval=0, keyframe_factor=6)
    log = space.open_viewer("b", STREAMS)
    log.require_frames("a/3", 90)
    if IS_CONTROL:
        space.open_viewer("a", STREAMS)
    else:
        viewer = viewcast.Viewer(space.get_addresses("a"), space.get_credential("viewer", "a", "display"))
        viewer.set_ranking(STREAMS)
    time.sleep(28)
    return log.check_recent_delivery(STREAMS)


run_case(check_delivery, expected_failure="intermittent")
