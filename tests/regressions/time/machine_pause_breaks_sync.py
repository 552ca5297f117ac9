"""A gateway is paused for 120 ms, and its clocks do not count the pause, as in some virtual machines.

Expected (promise 4): the true capture times of every instant lie within 33 ms.
"""

import signal
import struct
import time
from pathlib import Path

import viewcast
from harness.case import IS_CONTROL, compile_shim, run_case, start_thread, wait_for_precondition
from harness.wan_space import WanSpace


def publish_capture_times(space, site):
    publisher = viewcast.Publisher(space.get_addresses(site), space.get_credential("camera", site, 0))
    while True:
        time_us = publisher.take_tick_us()
        publisher.wait_until(time_us)
        publisher.publish_frame(struct.pack("q", time_us), capture_time_us=time_us, is_keyframe=True)


def record_spreads(viewer, spreads_ms):
    for event in viewer:
        if isinstance(event, viewcast.Instant) and len(event.frames) > 1:
            times_us = [struct.unpack("q", frame.payload)[0] for frame in event.frames]
            spreads_ms.append((max(times_us) - min(times_us)) / 1000)


def check_spreads():
    space, offsets_path, spreads_ms = WanSpace(), Path("offsets").absolute(), []
    offsets_path.write_bytes(bytes(24))
    space.add_mesh("abc", delay_ms=150)
    space.start_sites("a", "c")
    space.start_gateway("b", 0, LD_PRELOAD=compile_shim("clock_offsets"), CLOCK_OFFSETS=str(offsets_path))
    for site in "abc":
        start_thread(publish_capture_times, space, site)
    viewer = viewcast.Viewer(space.get_addresses("b"), space.get_credential("viewer", "b", "display"))
    viewer.set_ranking(["a/0", "b/0", "c/0"])
    start_thread(record_spreads, viewer, spreads_ms)
    wait_for_precondition(lambda: len(spreads_ms) >= 180, "180 instants of several sites", 40)
    space.processes["b-0"].send_signal(signal.SIGSTOP)
    time.sleep(0.125)
    if not IS_CONTROL:
        with offsets_path.open("r+b") as file:
            file.write(struct.pack("q", -120_000_000) * 3)
    space.processes["b-0"].send_signal(signal.SIGCONT)
    time.sleep(8)
    violation_count = sum(spread_ms > 33.5 for spread_ms in spreads_ms[:])
    return violation_count == 0, "no instant over 33 ms", f"{violation_count}, of up to {max(spreads_ms):.0f} ms"


run_case(check_spreads)
