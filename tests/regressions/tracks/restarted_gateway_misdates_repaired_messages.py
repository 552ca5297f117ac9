"""Promise: a message's true capture time is at most capture_time_error_us from its capture_time_us.

Both sites have references of 0.1 ms. The only gateway of the subscriber's site has an oscillator that is 100 ppm slow
(control: exact). It crashes, and restarts with its state directory after 15 s.
"""

import struct
import time

from harness.case import IS_CONTROL, compile_shim, run_case, wait_for_precondition
from harness.partitioned_subscriber import open_reliable_subscriber
from harness.wan_space import WanSpace


def check_capture_times():
    space = WanSpace()
    space.add_mesh("ab", time_keys="wall_clock_error_ms = 0.1")
    shim = {"LD_PRELOAD": compile_shim("oscillator_skew"), "OSCILLATOR_SKEW_PPM": "0" if IS_CONTROL else "-100"}
    space.start_sites("a")
    space.start_gateway("b", 0, **shim)
    space.start_track("a", "cues")
    log = open_reliable_subscriber(space, "b")
    log.require_live_messages(150)
    space.stop_process("b-0")
    time.sleep(15)
    first_index = len(log.events)
    space.start_gateway("b", 0, **shim)
    wait_for_precondition(lambda: len(log.events) >= first_index + 100, "100 repaired messages")
    errors = [
        (abs(event.capture_time_us - struct.unpack("<q", event.payload)[0]), event.capture_time_error_us)
        for event in log.events[first_index:]
    ]
    error_us, bound_us = max(errors, key=lambda pair: pair[0] - pair[1])
    return error_us <= bound_us, f"an error within {bound_us} us", f"{error_us} us"


run_case(check_capture_times)
