"""All clocks of a site's only gateway lose 120 ms in a pause, and the gateway restarts 0.3 s later.

Expected: the space clock is within its stated error.
"""

import time

from harness.case import IS_CONTROL, run_case
from harness.clock_fault_space import ClockFaultSpace


def check_restart():
    space = ClockFaultSpace()
    space.open_subscriber("a", [])
    time.sleep(5)
    space.pause_machine(["a-0"], 120)
    time.sleep(6 if IS_CONTROL else 0.3)
    space.stop_process("a-0")
    space.start_shifted_gateway()
    time.sleep(8)
    return space.check_space_clock()


run_case(check_restart)
