"""Site names ignore case. A viewer ranks A/0 of the site a, and the camera stops.

Expected: events name the stream in one way, so that the application can match statuses, frames and its ranking.
"""

import time

from harness.case import IS_CONTROL, run_case, wait_for_precondition
from harness.wan_space import WanSpace


def check_names():
    space = WanSpace()
    space.add_mesh("ab")
    space.start_sites()
    space.start_cameras("a")
    time.sleep(4)
    log = space.open_viewer("b", ["a/0" if IS_CONTROL else "A/0"])
    wait_for_precondition(lambda: log.frames, "a frame")
    space.stop_process("a-cameras")
    time.sleep(5)
    names = {*log.ranking, *log.frames, *log.statuses}
    return len(names) == 1, "one name", sorted(names)


run_case(check_names, expected_failure="intermittent")
