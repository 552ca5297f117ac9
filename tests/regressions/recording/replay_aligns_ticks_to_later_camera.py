"""A take starts with a triggered camera. Free-running cameras of 15 and 12 fps, with lower indexes, join it 1 s later
and half a period after a tick.

Expected: beside a live studio, a viewer gets the replay of the triggered camera. In the control, they join on a tick.
"""

import time

import viewcast
from harness.case import IS_CONTROL, run_case, start_thread
from harness.free_running_take import publish_frames
from harness.inter_coded_take import count_recorded_frames, start_recorder, start_replay, start_two_sites


def check_frame_count():
    space = start_two_sites(camera_count=3)
    space.start_cameras("a")
    *credentials, triggered_credential = (space.get_credential("camera", "b", index) for index in range(3))
    space.start_cameras("b", credentials=[triggered_credential])
    publishers = [viewcast.Publisher(space.get_addresses("b"), credential) for credential in credentials]
    time.sleep(2)
    recorder = start_recorder(space, ["b/2", "b/0", "b/1"], 8)
    start_time_us = publishers[0].take_tick_us() + (1_000_000 if IS_CONTROL else 1_032_000)
    for publisher, frames_per_second in zip(publishers, (15, 12), strict=True):
        start_thread(publish_frames, publisher, start_time_us, frames_per_second)
    recorder.wait()
    space.stop_process("b-cameras")
    time.sleep(1)
    viewer = space.open_viewer("a", ["a/0", "b/2"])
    start_replay(space).wait()
    frame_count, total_count = len(viewer.frames["b/2"]), count_recorded_frames("b/2")
    return frame_count >= 0.85 * total_count, f"85% of {total_count} frames", frame_count


run_case(check_frame_count)
