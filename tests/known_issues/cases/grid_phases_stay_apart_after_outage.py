"""All links between three sites fail while their oscillators drift 22 ms apart, as 40 ppm do in 9 minutes.

Expected (rigs.md: after a partition heals, a stream is unsynchronized for about 2 s): the ticks converge, and all sites
are delivered.
"""

import itertools
import struct
import time
from pathlib import Path

from harness.case import IS_CONTROL, compile_shim, run_case
from harness.wan_space import WanSpace

STREAMS = ["a/0", "b/0", "c/0"]
DRIFTS_MS = {"a": 0, "b": 0, "c": 22} if IS_CONTROL else {"a": 0, "b": 22, "c": 44}
STEP_COUNT = 500


def check_delivery():
    space, shim_path = WanSpace(), compile_shim("clock_offsets")
    space.add_mesh("abc", delay_ms=40, time_keys="wall_clock_error_ms = 2")
    for site in "abc":
        Path(f"{site}.offsets").write_bytes(bytes(24))
        space.start_gateway(site, 0, LD_PRELOAD=shim_path, CLOCK_OFFSETS=f"{site}.offsets")
    time.sleep(3)
    for site in "abc":
        space.start_cameras(site)
    log = space.open_viewer("b", STREAMS)
    log.require_frames("c/0", 90)
    for pair in itertools.combinations("abc", 2):
        space.set_link(*pair, loss_ratio=1)
    for step_index in range(1, STEP_COUNT + 1):
        time.sleep(0.05)
        for site, drift_ms in DRIFTS_MS.items():
            offset_ns = drift_ms * 1_000_000 * step_index // STEP_COUNT
            with open(f"{site}.offsets", "r+b") as file:
                file.write(struct.pack("3q", offset_ns, offset_ns, 0))
    for pair in itertools.combinations("abc", 2):
        space.set_link(*pair, delay_ms=40)
    time.sleep(35)
    return log.check_recent_delivery(STREAMS)


run_case(check_delivery, expected_failure="intermittent")
