"""A source writes a frame to `camera --live` 50 ms after its exposure, and its header states no time.

Expected: the command exits with 2 and names the remedy, instead of guessing a time. The control states the time.
"""

import struct
import subprocess
import time
from pathlib import Path

from harness.case import IS_CONTROL, VIEWCAST, run_case, start_process
from harness.loopback_space import get_connection_options, start_single_site


def check_case():
    start_single_site()
    options = ["--input", "-", "--format", "framed", "--live"]
    arguments = [VIEWCAST, "camera", *get_connection_options("a", "camera-0"), *options]
    camera = start_process(arguments, "camera.log", stdin=subprocess.PIPE, bufsize=0)
    exposure_time_us = time.monotonic_ns() // 1000 - 50_000
    camera.communicate(struct.pack("<IBBHq", 0, 2, 1, 0, exposure_time_us if IS_CONTROL else 0))
    expected = (0, False) if IS_CONTROL else (2, True)
    actual = (camera.returncode, "--max-capture-delay-ms" in Path("camera.log").read_text())
    return actual == expected, f"(exit code, has remedy) = {expected}", actual


run_case(check_case)
