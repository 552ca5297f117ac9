"""A site's only gateway and its only client run on one machine, all of whose clocks lose 120 ms in a pause.

Expected: the space clock is within its stated error.
"""

import os
import time
from unittest import mock

from harness.case import IS_CONTROL, run_case
from harness.clock_fault_space import ClockFaultSpace


def check_pause():
    space = ClockFaultSpace()
    with mock.patch.dict(os.environ, {} if IS_CONTROL else space.shim_environment):
        space.start_cameras("a")
    time.sleep(8)
    space.pause_machine(["a-0", "a-cameras"], 120)
    time.sleep(8)
    return space.check_space_clock()


run_case(check_pause)
