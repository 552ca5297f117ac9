"""`record` takes an inter-coded camera with two layers from a site 170 ms away, which is off the air twice. In the
control, it stays on the air.

Expected: no frame is lost or incomplete, so the take succeeds.
"""

import time
from pathlib import Path

from harness.case import IS_CONTROL, VIEWCAST, run_case, run_viewcast, start_process
from harness.wan_space import WanSpace


def check_take():
    space = WanSpace()
    space.add_mesh("ab", delay_ms=170)
    space.start_sites()
    space.start_cameras("b", layer_sizes=[2000, 6000], keyframe_interval=30)
    space.open_viewer("a", ["b/0"]).require_frames("b/0", 45)
    options = [*space.get_connection_options("viewer", "a", "recorder"), "--duration-s", 13, "--stream", "b/0"]
    recorder = start_process([VIEWCAST, "record", "take.mcap", *options], "record.log")
    for setting in [] if IS_CONTROL else ["off", "on"] * 2:
        time.sleep(2.5)
        run_viewcast("air", setting, f"http://127.0.0.1:{space.get_http_port('b', 0)}")
    exit_code = recorder.wait()
    return exit_code == 0, "exit code 0", f"exit code {exit_code}: {Path('record.log').read_text()}"


run_case(check_take)
