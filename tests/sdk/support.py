"""Paths and fixtures that the suites share."""

import os
import subprocess
import unittest
from pathlib import Path

from viewcast_tools.local_site import TIMEOUT_S, LocalSite

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]
EXECUTABLE = Path(os.environ["VIEWCAST_EXECUTABLE"])
# No frame is late on a busy machine.
DEADLINE_MS = 5000


def run_program(*arguments, **options):
    result = subprocess.run(arguments, capture_output=True, text=True, timeout=5 * TIMEOUT_S, check=False, **options)
    if result.returncode != 0:
        raise AssertionError(f"{arguments} exited with {result.returncode}:\n{result.stdout}{result.stderr}")
    return result


def hash_pictures(path):
    """Decodes strictly, and returns the MD5 of each picture."""
    input_options = "-v level+error -xerror -err_detect explode -f h264"
    output_options = "-autoscale 0 -fps_mode passthrough -f framemd5 -"
    result = run_program("ffmpeg", "-nostdin", *input_options.split(), "-i", path, *output_options.split())
    # Lines without a level come from ffmpeg's libraries, such as libgcrypt's warning that it cannot lock memory.
    if any(f"[{level}]" in result.stderr for level in ("error", "fatal", "panic")):
        raise AssertionError(result.stderr)
    return [line.split()[-1] for line in result.stdout.splitlines() if not line.startswith("#")]


class SiteTestCase(unittest.TestCase):
    def setUp(self):
        self.site = self.enterContext(LocalSite(EXECUTABLE, deadline_ms=DEADLINE_MS))
