"""The uplink of a carries one stream. One viewer ranks only a/1, and two rank a/0, c/0 and c/1. The gateway of c is
down for 6 s, except in the control.

Expected (trees.md): once the two viewers have the streams of c again, the first viewer has a/1, as before the outage.
"""

import signal
import time

from harness.case import IS_CONTROL, run_case, wait_for_precondition
from harness.wan_space import WanSpace


def check_recovery():
    space = WanSpace()
    space.add_mesh("abc", camera_count=2)
    space.sites["a"].update(uplink_mbps=4, site_keys="uplink_limit_mbps = 4")
    space.start_sites()
    space.start_cameras("a", layer_sizes=[18_000])
    space.start_cameras("c")
    log = space.open_viewer("b", ["a/1"])
    log.require_frames("a/1", 30)
    other_logs = [space.open_viewer("b", ["a/0", "c/0", "c/1"]) for _ in range(2)]
    time.sleep(4)
    wait_for_precondition(lambda: log.count_frames("a/1", 2) >= 28, "a/1 before the outage")
    if not IS_CONTROL:
        space.restart_active_gateway("c", signal.SIGKILL, 6)
    wait_for_precondition(
        lambda: all(other.count_frames(stream, 2) >= 28 for other in other_logs for stream in ("c/0", "c/1")),
        "the streams of c",
    )
    time.sleep(13)
    return log.check_recent_delivery(["a/1"])


run_case(check_recovery)
