"""In a take, three cameras start 3 to 5 s after the first. Each has one key frame. A viewer at each site ranks all four
before the replay starts, and there is no fault.

Expected (recording.md, "no frame is skipped"): the viewers get every stream. In the control all cameras start together.
"""

import itertools
import threading
import time

import viewcast
from harness.case import IS_CONTROL, require_condition, run_case, start_thread
from harness.inter_coded_take import count_recorded_frames, start_recorder, start_replay, start_two_sites

STREAMS = [f"b/{index}" for index in range(4)]


def publish_frames(space, camera_index, stop_event):
    credential = space.get_credential("camera", "b", camera_index)
    if camera_index > 0 and not IS_CONTROL:
        time.sleep(4 + camera_index)
    with viewcast.Publisher(space.get_addresses("b"), credential) as publisher:
        for index in itertools.takewhile(lambda _: not stop_event.is_set(), itertools.count()):
            publisher.wait_until(time_us := publisher.take_tick_us())
            is_keyframe = publisher.take_keyframe_request() or index == 0
            publisher.publish_frame(bytes(2000), capture_time_us=time_us, tick_time_us=time_us, is_keyframe=is_keyframe)


def check_replay():
    space, stop_event = start_two_sites(len(STREAMS)), threading.Event()
    for index in range(len(STREAMS)):
        start_thread(publish_frames, space, index, stop_event)
    time.sleep(2)
    require_condition(start_recorder(space, STREAMS, duration_s=12).wait() == 0, "record failed")
    stop_event.set()
    time.sleep(1)
    viewers = [space.open_viewer(site, STREAMS) for site in "ab"]
    time.sleep(2)
    exit_code = start_replay(space).wait()
    expected_counts = [count_recorded_frames(stream) for stream in STREAMS]
    frame_counts = [[len(viewer.frames[stream]) for stream in STREAMS] for viewer in viewers]
    is_correct = all(
        count >= 0.9 * expected_count
        for counts in frame_counts
        for count, expected_count in zip(counts, expected_counts, strict=True)
    )
    return is_correct, f"{expected_counts} frames at each viewer", f"{frame_counts}, and the exit code {exit_code}"


run_case(check_replay)
