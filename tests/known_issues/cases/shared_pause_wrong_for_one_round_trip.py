"""A site's only gateway and its only client lose 120 ms in a pause. The round trip to the other sites is 300 ms.

Expected: the space clock is within its stated error right after the pause.
"""

import os
import time
from unittest import mock

from harness.case import IS_CONTROL, run_case
from harness.clock_fault_space import ClockFaultSpace


def check_pause():
    space = ClockFaultSpace()
    with mock.patch.dict(os.environ, space.shim_environment):
        space.start_cameras("a")
    time.sleep(8)
    if not IS_CONTROL:
        space.pause_machine(["a-0", "a-cameras"], 120)
    return space.check_space_clock()


run_case(check_pause, expected_failure="intermittent")
