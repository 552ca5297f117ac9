"""An operator lowers the rate of four cameras, which ignore their advice, so that they fit the uplink.

Expected: `plan` simulates their present rate. In the control they have that rate from the start.
"""

import time

from harness.case import IS_CONTROL, run_case
from harness.planned_space import check_planned_quality, start_thin_space


def check_plan():
    space = start_thin_space(camera_count=4)
    space.start_cameras("a", layer_sizes=[8000 if IS_CONTROL else 40_000])
    space.open_viewer("b", [f"a/{index}" for index in range(4)])
    time.sleep(5)
    space.set_camera_options("a", layer_sizes=[8000])
    time.sleep(20)
    return check_planned_quality(space)


run_case(check_plan)
