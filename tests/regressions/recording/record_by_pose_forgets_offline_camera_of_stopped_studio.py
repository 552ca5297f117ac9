"""`record --position` ranks a studio whose only camera is offline. The studio stops gracefully, and leaves the layout.

Expected: exit code 1, and the camera's gap lasts until the end of the take. In the control, the gateway keeps running.
"""

import re
import time
from pathlib import Path

from harness.case import IS_CONTROL, run_case, wait_for_precondition
from harness.out_of_view_take import start_recorder, start_remote_gateway, start_studios

DURATION_S = 10


def check_gap():
    start_studios(has_remote_camera=False)
    gateway = start_remote_gateway()
    time.sleep(13)  # A gateway reports a camera as offline only after a timeout.
    recorder = start_recorder(position_z=8, target_z=0, duration_s=DURATION_S)
    wait_for_precondition(lambda: "stream b/0: refused" in Path("record.log").read_text(), "the refusal of b/0")
    if not IS_CONTROL:
        gateway.terminate()
    exit_code, log = recorder.wait(), Path("record.log").read_text()
    gap = re.search(r"b/0 has no frame: .* to ([0-9.]+) s", log)
    is_correct = exit_code == 1 and gap and float(gap[1]) > DURATION_S - 1
    return is_correct, f"exit code 1, and a gap of b/0 until {DURATION_S} s", f"exit code {exit_code}: {log}"


run_case(check_gap)
