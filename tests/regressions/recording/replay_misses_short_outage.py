"""The only gateway is paused for 1 s during a replay of 6 s.

Expected: `replay` exits with 1. The control has no fault, and exits with 0.
"""

import signal
import time

from harness.case import IS_CONTROL, run_case
from harness.inter_coded_take import count_recorded_frames, start_recorder, start_replay, start_two_sites


def check_exit_code():
    space = start_two_sites()
    space.start_cameras("b")
    start_recorder(space, ["b/0"], 6).wait()
    space.stop_process("b-cameras")
    viewer, replay = space.open_viewer("a", ["b/0"]), start_replay(space)
    viewer.require_frames("b/0")
    if not IS_CONTROL:
        space.processes["b-0"].send_signal(signal.SIGSTOP)
        time.sleep(1)
        space.processes["b-0"].send_signal(signal.SIGCONT)
    exit_code, expected_code = replay.wait(), 0 if IS_CONTROL else 1
    actual = f"{exit_code}, after {len(viewer.frames['b/0'])} of {count_recorded_frames('b/0')} frames"
    return exit_code == expected_code, f"exit code {expected_code}", actual


run_case(check_exit_code)
