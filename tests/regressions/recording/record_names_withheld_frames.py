"""`record` takes a camera of another site, which is off the air for 3 s. In the control, it stays on the air.

Expected (docs/recording.md): the verdict counts those frames as withheld, and fails the take only if others are lost.
"""

import re
import time
from pathlib import Path

from harness.case import IS_CONTROL, VIEWCAST, run_case, run_viewcast, start_process
from harness.inter_coded_take import start_two_sites


def check_verdict():
    space = start_two_sites()
    space.start_cameras("b")
    options = [*space.get_connection_options("viewer", "a", "recorder"), "--duration-s", 9, "--stream", "b/0"]
    recorder = start_process([VIEWCAST, "record", "take.mcap", *options], "record.log")
    for setting in [] if IS_CONTROL else ["off", "on"]:
        time.sleep(3)
        run_viewcast("air", setting, f"http://127.0.0.1:{space.get_http_port('b', 0)}")
    exit_code, log = recorder.wait(), Path("record.log").read_text()
    lost_count, withheld_count = map(int, re.search(r"(\d+) lost(?:, (\d+) withheld)?", log).groups(0))
    is_correct = (withheld_count >= 40) != IS_CONTROL and lost_count < 15 and exit_code == (lost_count > 0)
    return is_correct, "40 withheld frames, and exit code 1 only after a loss", f"exit code {exit_code}: {log}"


run_case(check_verdict)
