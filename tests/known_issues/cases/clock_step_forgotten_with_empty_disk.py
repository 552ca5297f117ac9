"""The wall clock of a site's only gateway steps back by 60 ms, and the gateway restarts with an empty state directory.

Expected: the space clock is within its stated error.
"""

import shutil
import time

from harness.case import IS_CONTROL, run_case
from harness.clock_fault_space import ClockFaultSpace


def check_restart():
    space = ClockFaultSpace()
    space.set_clock_offsets(-60)
    time.sleep(3)
    space.stop_process("a-0")
    if not IS_CONTROL:
        shutil.rmtree("a-0")
    space.start_shifted_gateway()
    time.sleep(8)
    return space.check_space_clock()


run_case(check_restart)
