"""A take has a triggered camera, and starts half a period before a tick with a frame of a free-running 12 fps camera.

Expected: beside a live studio, a viewer gets the replay of the triggered camera. In the control, the take starts on a
tick.
"""

import time

import viewcast
from harness.case import IS_CONTROL, run_case, start_thread
from harness.free_running_take import publish_frames
from harness.inter_coded_take import count_recorded_frames, start_recorder, start_replay, start_two_sites


def check_frame_count():
    space = start_two_sites()
    space.start_cameras("a", keyframe_interval=1)
    recorder = start_recorder(space, ["b/0", "b/1"], 10)
    triggered, slow = (
        viewcast.Publisher(space.get_addresses("b"), space.get_credential("camera", "b", index)) for index in range(2)
    )
    time.sleep(2)
    start_thread(publish_frames, slow, triggered.take_tick_us() + (0 if IS_CONTROL else 33_333), 12)
    while recorder.poll() is None:
        triggered.wait_until(time_us := triggered.take_tick_us())
        triggered.publish_frame(bytes(1000), capture_time_us=time_us, tick_time_us=time_us, is_keyframe=True)
    time.sleep(1)
    viewer = space.open_viewer("a", ["a/0", "b/0"])
    start_replay(space).wait()
    frame_count, total_count = len(viewer.frames["b/0"]), count_recorded_frames("b/0")
    return frame_count >= 0.85 * total_count, f"85% of {total_count} frames", frame_count


run_case(check_frame_count)
