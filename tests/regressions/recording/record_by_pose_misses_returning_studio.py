"""A studio behind the viewpoint of `record --position` stops after 2 s, and returns 5 s later with its stage in view.

Expected: exit code 1, because the take cannot exclude that the studio was in view meanwhile. In the control, its stage
is still behind the viewpoint.
"""

import time
from pathlib import Path

from harness.case import IS_CONTROL, require_condition, run_case
from harness.out_of_view_take import start_recorder, start_remote_gateway, start_studios


def check_exit_code():
    start_studios()
    gateway = start_remote_gateway("stage = [0, 0, 30]")
    time.sleep(5)
    recorder = start_recorder(position_z=8, target_z=0, duration_s=13)
    time.sleep(2)
    gateway.terminate()
    time.sleep(5)
    require_condition("b/0" not in Path("record.log").read_text(), "expected b/0 to be out of view")
    start_remote_gateway(f"stage = [0, 0, {30 if IS_CONTROL else 0}]")
    exit_code, log = recorder.wait(), Path("record.log").read_text()
    require_condition(("stream b/0: granted" in log) != IS_CONTROL, f"expected b/0 exactly if it is in view, got {log}")
    return exit_code == (not IS_CONTROL), "exit code 1 exactly if b returns in view", f"exit code {exit_code}: {log}"


run_case(check_exit_code)
