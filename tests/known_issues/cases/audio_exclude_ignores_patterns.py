"""`audio receive --track '*/*' --exclude 'a/*'`. The control excludes a/music.

Expected: the track is omitted, or the command exits with 2.
"""

import time

import numpy

from harness.case import IS_CONTROL, run_case, run_viewcast
from harness.loopback_space import get_connection_options, start_single_site, start_tone_sender


def check_exclusion():
    start_single_site(tracks=["a/music"])
    start_tone_sender()
    time.sleep(4)
    pattern = "a/music" if IS_CONTROL else "a/*"
    result = run_viewcast(
        "audio",
        "receive",
        *get_connection_options("a", "viewer-display"),
        "--track",
        "*/*",
        "--exclude",
        pattern,
        "--duration-s",
        3,
        "--output",
        "output.raw",
    )
    peak = 0 if result.returncode == 2 else numpy.fromfile("output.raw", "<i2").max()
    return peak == 0, "silence or exit code 2", f"a peak of {peak}, and exit code {result.returncode}"


run_case(check_exclusion, expected_failure="intermittent")
