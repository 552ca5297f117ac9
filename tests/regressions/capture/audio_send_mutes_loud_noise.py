"""`audio send` reads 2 s of valid 16-bit samples: a tone, and then white noise that peaks near full scale.

Expected: it mutes nothing, and exits with 0.
"""

import array
import math
import random
from pathlib import Path

from harness.case import IS_CONTROL, run_case, run_viewcast
from harness.loopback_space import get_connection_options, start_single_site

AMPLITUDE = 6000 if IS_CONTROL else 32_000


def check_exit_code():
    start_single_site(tracks=["a/music"])
    generator = random.Random(1)
    tone = [int(8000 * math.sin(index // 2 / 20)) for index in range(96_000)]
    noise = [generator.randint(-AMPLITUDE, AMPLITUDE) for _ in range(96_000)]
    Path("music.pcm").write_bytes(array.array("h", tone + noise))
    options = [*get_connection_options("a", "track-music"), "--input", "music.pcm"]
    result = run_viewcast("audio", "send", *options, check=False)
    is_correct = result.returncode == 0 and "muting" not in result.stderr
    return is_correct, "exit code 0 without muting", f"exit code {result.returncode}: {result.stderr}"


run_case(check_exit_code)
