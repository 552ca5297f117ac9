"""`audio receive --delay-ms 80` plays a tone over a link of 2 ms, which has 120 ms for 0.25 s in every 4.5 s.

Expected (tracks.md): a track that misses the delay plays later, so only the first spike causes silence.
"""

import array
import math
import time
from pathlib import Path

from harness.case import IS_CONTROL, VIEWCAST, require_condition, run_case, start_process
from harness.wan_space import WanSpace

SAMPLES_PER_MS = 96


def check_silence():
    space = WanSpace()
    space.add_mesh("ab", delay_ms=2)
    space.start_sites()
    period = array.array("h", (int(8000 * math.sin(index // 2 * math.tau / 60)) for index in range(120)))
    Path("tone.raw").write_bytes(period.tobytes() * 32_000)
    start_process(
        [VIEWCAST, "audio", "send", *space.get_connection_options("track", "a", "music"), "--input", "tone.raw"],
        "send.log",
    )
    time.sleep(6)
    options = ["--track", "a/music", "--delay-ms", 80, "--duration-s", 20, "--output", "output.raw"]
    receiver = start_process(
        [VIEWCAST, "audio", "receive", *space.get_connection_options("viewer", "b", "display"), *options], "receive.log"
    )
    while receiver.poll() is None:
        time.sleep(4.25)
        space.set_link("a", "b", 2 if IS_CONTROL else 120)
        time.sleep(0.25)
        space.set_link("a", "b", 2)
    samples = array.array("h", Path("output.raw").read_bytes())
    require_condition(len(samples) >= 19_000 * SAMPLES_PER_MS and max(samples) > 100, "no tone of 19 s was played")
    silence_ms = 5 * sum(
        max(samples[start_ms * SAMPLES_PER_MS : (start_ms + 5) * SAMPLES_PER_MS]) < 100
        for start_ms in range(6000, 19_000, 5)
    )
    return silence_ms < 100, "under 100 ms of silence after the first spike", f"{silence_ms} ms"


run_case(check_silence, expected_failure="intermittent")
