"""A take has a timed cue that is due in it, or is incomplete.

The cue is sent before the recorder starts, and over 2 s before the take. In the control, the recorder starts first.
"""

import time
from pathlib import Path

from harness import osc_studio as osc
from harness import single_studio as studio
from harness.case import IS_CONTROL, run_case, run_viewcast


def check_take():
    studio.write_bundles("camera_count = 0")
    studio.start_gateway()
    osc.start_bridge()
    if IS_CONTROL:
        osc.start_recorder()
    due_time_s = time.time() + 7
    osc.send_packet(osc.encode_bundle([osc.encode_message("/timed")], due_time_s))
    time.sleep(3)
    if not IS_CONTROL:
        osc.start_recorder()
    osc.run_take_command("start")
    osc.send_packet(osc.encode_message("/untimed"))
    is_due_in_take = time.time() < due_time_s
    time.sleep(max(due_time_s - time.time(), 0))
    osc.run_take_command("stop")
    merge = run_viewcast("take", "merge", *Path("takes/on-air").iterdir(), "--output", "take.mcap", check=False)
    lacks_cue = is_due_in_take and merge.returncode == 0 and b"/timed" not in Path("take.mcap").read_bytes()
    return not lacks_cue, "the cue, or an incomplete take", f"{'no' if lacks_cue else 'the'} cue; {merge.stdout}"


run_case(check_take, expected_failure="intermittent")
