"""Three sites with time references, of which site a has one gateway whose clocks a case can shift."""

import shutil
import signal
import struct
import time
from pathlib import Path

from harness.case import IS_CONTROL, compile_shim, wait_for_precondition
from harness.wan_space import WanSpace
from viewcast.tracks import TrackClient


class ClockFaultSpace(WanSpace):
    def __init__(self):
        super().__init__()
        self.add_mesh("abc", delay_ms=150)
        self.shim_environment = {"LD_PRELOAD": compile_shim("clock_offsets"), "CLOCK_OFFSETS": "offsets"}
        Path("offsets").write_bytes(bytes(24))
        self.start_shifted_gateway()
        self.start_sites("b", "c")
        self.check_space_clock()
        time.sleep(8)

    def start_shifted_gateway(self):
        self.start_gateway("a", 0, **self.shim_environment)

    def set_clock_offsets(self, wall_offset_ms, monotonic_offset_ms=0):
        with open("offsets", "r+b") as file:
            file.write(struct.pack("3q", *[monotonic_offset_ms * 10**6] * 2, wall_offset_ms * 10**6))

    def pause_machine(self, process_names, duration_ms):
        for name in process_names:
            self.processes[name].send_signal(signal.SIGSTOP)
        time.sleep((duration_ms + 5) / 1000)
        self.set_clock_offsets(-duration_ms, -duration_ms)
        for name in process_names:
            self.processes[name].send_signal(signal.SIGCONT)

    def check_space_clock(self):
        """Returns the result of a case that expects a true space clock at site a, with a tolerance of 5 ms."""
        with TrackClient(self.get_addresses("a"), self.get_credential("viewer", "a", "display")) as client:
            clock = wait_for_precondition(client.get_space_clock, "the space clock")
        # A preemption between the two readings only lowers their difference.
        true_offset_us = max(time.time_ns() - time.monotonic_ns() for _ in range(5)) // 1000
        deviation_us = abs(clock.offset_us - true_offset_us)
        return deviation_us <= clock.error_us + 5000, f"an error within {clock.error_us} us", f"{deviation_us} us"


def check_step_with_empty_disk(wall_offset_ms):
    space = ClockFaultSpace()
    space.set_clock_offsets(wall_offset_ms)
    time.sleep(3)
    space.stop_process("a-0")
    if not IS_CONTROL:
        shutil.rmtree("a-0")
    space.start_shifted_gateway()
    time.sleep(8)
    return space.check_space_clock()
