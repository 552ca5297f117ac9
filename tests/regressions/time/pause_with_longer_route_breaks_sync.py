"""A gateway is paused for 60 ms, and its clocks do not count the pause. Its camera and viewer keep running. At the same
time, as in the migration of a virtual machine, its one-way delays grow from 80 to 90 ms (control: they stay).

Expected (promise 4): from 5 s after the pause, the true capture times of every instant lie within 33 ms.
"""

import signal
import struct
import time
from pathlib import Path

import viewcast
from harness.case import IS_CONTROL, compile_shim, run_case, start_thread, wait_for_precondition
from harness.wan_space import WanSpace

PAUSE_NS = 60_000_000


def publish_capture_times(space, site):
    publisher = viewcast.Publisher(space.get_addresses(site), space.get_credential("camera", site, 0))
    while True:
        time_us = publisher.take_tick_us()
        publisher.wait_until(time_us)
        publisher.publish_frame(struct.pack("q", time_us), capture_time_us=time_us, is_keyframe=True)


def record_spreads(space, records):
    viewer = viewcast.Viewer(space.get_addresses("a"), space.get_credential("viewer", "a", "display"))
    viewer.set_ranking(["a/0", "b/0"])
    for event in viewer:
        if isinstance(event, viewcast.Instant) and len(event.frames) > 1:
            times_us = [struct.unpack("q", frame.payload)[0] for frame in event.frames]
            spread_ms = (max(times_us) - min(times_us)) // 1000
            records.append((spread_ms, event.worst_case_spread_us // 1000, event.is_window_verified))


def check_spreads():
    space, offsets_path, records = WanSpace(), Path("offsets").absolute(), []
    offsets_path.write_bytes(bytes(24))
    space.add_mesh("abc", delay_ms=80)
    space.start_gateway("a", 0, LD_PRELOAD=compile_shim("clock_offsets"), CLOCK_OFFSETS=str(offsets_path))
    space.start_sites("b", "c")
    for site in "ab":
        start_thread(publish_capture_times, space, site)
    start_thread(record_spreads, space, records)
    wait_for_precondition(lambda: len(records) >= 180, "180 instants of both sites", 30)
    space.processes["a-0"].send_signal(signal.SIGSTOP)
    for site in "" if IS_CONTROL else "bc":
        space.set_link("a", site, 90)
    time.sleep(PAUSE_NS / 1e9 + 0.005)
    with offsets_path.open("r+b") as file:
        file.write(struct.pack("q", -PAUSE_NS) * 3)
    space.processes["a-0"].send_signal(signal.SIGCONT)
    time.sleep(5)
    records.clear()
    time.sleep(8)
    violations = [record for record in records[:] if record[0] > 33]
    actual = f"{len(violations)} of {len(records)}, as (true ms, stated ms, is verified): {violations[-2:]}"
    return not violations, "no instant over 33 ms", actual


run_case(check_spreads)
