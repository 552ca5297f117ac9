"""`record` takes an inter-coded camera of another site, and the link is down for 0.6 s. The control has no outage.

Expected (docs/recording.md): `record` counts the lost frames and exits with 1. The take has a key frame every 2 s.
"""

import re
import time
from pathlib import Path

from harness.case import IS_CONTROL, VIEWCAST, run_case, run_viewcast, start_process
from harness.inter_coded_take import start_two_sites


def check_verdict():
    space = start_two_sites()
    space.start_cameras("b", layer_sizes=[2000], keyframe_interval=0)
    options = [*space.get_connection_options("viewer", "a", "recorder"), "--duration-s", 10, "--stream", "b/0"]
    recorder = start_process([VIEWCAST, "record", "take.mcap", *options], "record.log")
    time.sleep(5)
    space.set_link("a", "b", 40, loss_ratio=0 if IS_CONTROL else 1)
    time.sleep(0.6)
    space.set_link("a", "b", 40)
    exit_code, log = recorder.wait(), Path("record.log").read_text()
    keyframe_count = int(re.search(r"(\d+) key frames", run_viewcast("replay", "take.mcap").stdout)[1])
    has_verdict = exit_code == 0 if IS_CONTROL else exit_code == 1 and "lost from" in log
    actual = f"exit code {exit_code} and {keyframe_count} key frames: {log}"
    return has_verdict and keyframe_count >= 4, "exit code 1 exactly after a loss, and 4 key frames", actual


run_case(check_verdict)
