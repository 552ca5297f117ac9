"""`replay` publishes a take without tracks, whose only key frame is its first. It is paused once for 0.5 s.

Expected (recording.md, "no frame is skipped. A stall postpones all streams"): a viewer at its site gets every frame.
"""

import signal
import time

from harness.case import IS_CONTROL, require_condition, run_case
from harness.inter_coded_take import count_recorded_frames, start_recorder, start_replay, start_two_sites


def check_replay():
    space = start_two_sites()
    space.start_cameras("b", layer_sizes=[2000], keyframe_interval=0)
    time.sleep(2)
    require_condition(start_recorder(space, ["b/0"], duration_s=12).wait() == 0, "record failed")
    space.stop_process("b-cameras")
    viewer = space.open_viewer("b", ["b/0"])
    time.sleep(2)
    replay = start_replay(space)
    viewer.require_frames("b/0", 50)
    if not IS_CONTROL:
        time.sleep(0.02)
        replay.send_signal(signal.SIGSTOP)
        time.sleep(0.5)
        replay.send_signal(signal.SIGCONT)
    exit_code = replay.wait()
    expected_count, frame_count = count_recorded_frames("b/0"), len(viewer.frames["b/0"])
    actual = f"{frame_count}, the status {viewer.statuses['b/0']} and the exit code {exit_code}"
    return frame_count >= expected_count, f"{expected_count} frames", actual


run_case(check_replay)
