"""A camera stops three times for 3 s, 12 s apart, and then runs.

Expected (monitoring.md): 12 s later, the status does not say that a viewer loses frames.
"""

import time

from harness.case import IS_CONTROL, require_condition, run_case
from harness.wan_space import WanSpace


def check_problems():
    space = WanSpace()
    space.add_mesh("ab")
    space.start_sites()
    space.start_cameras("a")
    log = space.open_viewer("b", ["a/0"])
    log.require_frames("a/0", 75)
    for _ in range(1 if IS_CONTROL else 3):
        space.stop_process("a-cameras")
        time.sleep(3)
        space.start_cameras("a")
        time.sleep(12)
    require_condition(log.count_frames("a/0", 10) >= 135, "frames are missing")
    costs = [problem["cost"] for problem in space.read_status("a")["problems"] if problem["viewer_count"]]
    return not costs, "no current cost", costs


run_case(check_problems, expected_failure="intermittent")
