"""A gateway is paused for 120 ms, and its clocks do not count the pause. Its camera and viewer keep running, and the
one-way delay of every link is 60 ms.

Expected (promise 4): at every site, the true capture times of every instant lie within 33 ms.
"""

import signal
import struct
import time
from pathlib import Path

import viewcast
from harness.case import IS_CONTROL, compile_shim, run_case, start_thread, wait_for_precondition
from harness.wan_space import WanSpace

PAUSE_COUNT = 4
PAUSE_NS = 120_000_000


def publish_capture_times(space, site):
    publisher = viewcast.Publisher(space.get_addresses(site), space.get_credential("camera", site, 0))
    while True:
        time_us = publisher.take_tick_us()
        publisher.wait_until(time_us)
        publisher.publish_frame(struct.pack("q", time_us), capture_time_us=time_us, is_keyframe=True)


def record_spreads(space, site, records):
    viewer = viewcast.Viewer(space.get_addresses(site), space.get_credential("viewer", site, "display"))
    viewer.set_ranking([f"{source}/0" for source in sorted("abc", key=lambda source: source != site)])
    for event in viewer:
        if isinstance(event, viewcast.Instant) and len(event.frames) > 1:
            times_us = [struct.unpack("q", frame.payload)[0] for frame in event.frames]
            records.append((site, (max(times_us) - min(times_us)) // 1000, event.worst_case_spread_us // 1000))


def check_spreads():
    space, offsets_path, records = WanSpace(), Path("offsets").absolute(), []
    offsets_path.write_bytes(bytes(24))
    space.add_mesh("abc", delay_ms=60)
    for site in "abc":
        space.get_credential("viewer", site, "display")
    space.start_gateway("a", 0, LD_PRELOAD=compile_shim("clock_offsets"), CLOCK_OFFSETS=str(offsets_path))
    space.start_sites("b", "c")
    for site in "abc":
        start_thread(publish_capture_times, space, site)
        start_thread(record_spreads, space, site, records)
    wait_for_precondition(lambda: len(records) >= 540, "540 instants of several sites", 40)
    for index in range(PAUSE_COUNT):
        space.processes["a-0"].send_signal(signal.SIGSTOP)
        time.sleep(PAUSE_NS / 1e9 + 0.005)
        if not IS_CONTROL:
            with offsets_path.open("r+b") as file:
                file.write(struct.pack("q", -(index + 1) * PAUSE_NS) * 3)
        space.processes["a-0"].send_signal(signal.SIGCONT)
        time.sleep(6)
    violations = [record for record in records[:] if record[1] > 33]
    return not violations, "no instant over 33 ms", f"{len(violations)} (site, true ms, stated ms): {violations[:8]}"


run_case(check_spreads)
