"""The wall clock of a site's only gateway steps by 60 ms, and the gateway restarts in another time namespace.

Expected: the space clock is within its stated error.
"""

import ctypes
import signal
import time
from pathlib import Path

from harness.case import IS_CONTROL, require_condition, require_feature, run_case
from harness.clock_fault_space import ClockFaultSpace

CLONE_NEWTIME = 0x80


def create_time_namespace(offset_s):
    """Applies to the processes that start afterwards."""
    require_condition(ctypes.CDLL(None).unshare(CLONE_NEWTIME) == 0, "unshare(CLONE_NEWTIME) failed")
    Path("/proc/self/timens_offsets").write_text(f"monotonic {offset_s} 0\nboottime {offset_s} 0\n")


def check_restart():
    require_feature("time namespaces", "unshare", "--time", "--monotonic", 1, "true")
    create_time_namespace(5000)
    space = ClockFaultSpace()
    space.set_clock_offsets(60)
    time.sleep(3)
    space.stop_process("a-0", signal.SIGTERM)
    if not IS_CONTROL:
        create_time_namespace(1000)
    space.start_shifted_gateway()
    time.sleep(8)
    return space.check_space_clock()


run_case(check_restart)
