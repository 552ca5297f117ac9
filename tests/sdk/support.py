"""Paths and fixtures that the suites share."""

import os
import subprocess
import unittest
from collections.abc import Callable
from pathlib import Path

from viewcast_tools.local_site import TIMEOUT_S, LocalSite, wait_until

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

    def check_deadline_excludes_camera(self, deadline_us: int, read_log: Callable[[], str]) -> None:
        """Asserts that studio/0 reaches a viewer with the deadline of the space, but none with `deadline_us`."""
        import viewcast

        connection = [self.site.address], self.site.get_credential("viewer-lobby")
        with (
            viewcast.Viewer(*connection) as viewer,
            viewcast.Viewer(*connection, deadline_us=deadline_us) as strict_viewer,
        ):
            viewer.set_ranking(["studio/0"])
            strict_viewer.set_ranking(["studio/0"])
            for _ in range(60):
                wait_until(lambda: getattr(viewer.poll_event(), "frames", None), read_log)
            self.assertFalse([event for event in iter(strict_viewer.poll_event, None) if getattr(event, "frames", [])])
