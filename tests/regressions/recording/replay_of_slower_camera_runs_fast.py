"""A take without tracks has a free-running camera of 12 fps, in a space of 15 fps.

Expected: the replay has the recorded frame rate, within 10%. In the control, the camera has 15 fps.
"""

import time

import viewcast
from harness.case import IS_CONTROL, run_case
from harness.inter_coded_take import start_recorder, start_replay, start_two_sites

FRAMES_PER_SECOND = 15 if IS_CONTROL else 12


def check_frame_rate():
    space = start_two_sites()
    recorder = start_recorder(space, ["b/0"], 8)
    with viewcast.Publisher(space.get_addresses("b"), space.get_credential("camera", "b", 0)) as publisher:
        time_us = publisher.take_tick_us()
        while recorder.poll() is None:
            publisher.wait_until(time_us := time_us + 1_000_000 // FRAMES_PER_SECOND)
            publisher.publish_frame(bytes(1000), capture_time_us=time_us, is_keyframe=True)
    time.sleep(1)
    viewer = space.open_viewer("a", ["b/0"])
    start_replay(space).wait()
    first, *_, last = viewer.frames["b/0"]
    frame_rate = (last.sequence - first.sequence) / (last.time - first.time)
    return abs(frame_rate / FRAMES_PER_SECOND - 1) < 0.1, f"about {FRAMES_PER_SECOND} fps", f"{frame_rate:.1f} fps"


run_case(check_frame_rate)
