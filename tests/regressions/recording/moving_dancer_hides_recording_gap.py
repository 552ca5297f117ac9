"""For 12 s of a take by pose, every camera publishes too late for the recorder. The dancer moves all the time.

Expected: `record` exits with 1. In the control, the dancer stands still.
"""

import time
from pathlib import Path

from harness.case import IS_CONTROL, run_case
from harness.moving_dancer_take import start_recorder, start_space


def check_exit_code():
    space = start_space(radius_m=0 if IS_CONTROL else 2.5)
    recorder = start_recorder(space, "take", 28)
    time.sleep(8)
    space.set_camera_options("b", publish_delay_us=260_000)
    time.sleep(12)
    space.set_camera_options("b", publish_delay_us=0)
    exit_code = recorder.wait()
    log = Path("take.log").read_text()
    return exit_code == 1, "exit code 1", f"{exit_code} after 28 s: {log[log.rfind('recorded ') :]}"


run_case(check_exit_code)
