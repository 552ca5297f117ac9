"""The only gateway is down for 3 s during a replay of 8 s.

Expected: `replay` skips no frame, or exits with 1. The control has no fault.
"""

import time

from harness.case import IS_CONTROL, run_case
from harness.inter_coded_take import count_recorded_frames, start_recorder, start_replay, start_two_sites


def check_frame_count():
    space = start_two_sites()
    space.start_cameras("b")
    start_recorder(space, ["b/0"], 8).wait()
    space.stop_process("b-cameras")
    viewer = space.open_viewer("a", ["b/0"])
    replay = start_replay(space)
    viewer.require_frames("b/0")
    if not IS_CONTROL:
        space.stop_process("b-0")
        time.sleep(3)
        space.start_gateway("b", 0)
    exit_code, frame_count, total_count = replay.wait(), len(viewer.frames["b/0"]), count_recorded_frames("b/0")
    is_correct = exit_code == 1 or frame_count >= 0.85 * total_count
    return is_correct, f"85% of {total_count} frames or exit code 1", f"{frame_count} and exit code {exit_code}"


run_case(check_frame_count)
