"""`record --position` takes another studio, whose gateway stops gracefully after 3 s of 9. The control stops nothing.

Expected: exit code 1, because the take lacks the rest of that studio.
"""

import signal
import time
from pathlib import Path

from harness.case import IS_CONTROL, VIEWCAST, require_condition, run_case, start_process
from harness.loopback_space import format_camera_ring
from harness.wan_space import WanSpace


def check_exit_code():
    space = WanSpace()
    space.add_mesh("ab", tables=format_camera_ring(1))
    space.start_sites()
    for site in "ab":
        space.start_cameras(site)
    space.open_viewer("a", ["b/0"]).require_frames("b/0")
    options = [*space.get_connection_options("viewer", "a", "recorder"), "--position", 4, 1.5, 0, "--look-at", 0, 1, 0]
    recorder = start_process([VIEWCAST, "record", "take.mcap", *options, "--duration-s", 9], "record.log")
    time.sleep(3)
    if not IS_CONTROL:
        space.stop_process("b-0", signal.SIGTERM)
    exit_code, log = recorder.wait(), Path("record.log").read_text()
    require_condition("stream b/0: granted" in log, f"expected frames of b/0, got {log}")
    return exit_code == (not IS_CONTROL), "exit code 1 exactly if b has stopped", f"exit code {exit_code}: {log}"


run_case(check_exit_code)
