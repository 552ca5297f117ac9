"""In a take, nine cameras start together, 4 s after the first. Each has one key frame. A viewer at each site ranks all
ten before the replay starts, and there is no fault.

Expected (recording.md): the viewers get every stream, and the first pauses for less than 1 s. In the control all
cameras start together.
"""

import threading
import time

import viewcast
from harness.case import IS_CONTROL, require_condition, run_case, start_thread
from harness.inter_coded_take import count_recorded_frames, start_recorder, start_replay, start_two_sites

STREAMS = [f"b/{index}" for index in range(10)]


def publish_frames(space, camera_index, start_event, stop_event):
    with viewcast.Publisher(space.get_addresses("b"), space.get_credential("camera", "b", camera_index)) as publisher:
        is_first_frame = True
        while not stop_event.is_set():
            publisher.wait_until(time_us := publisher.take_tick_us())
            if camera_index > 0 and not IS_CONTROL and not start_event.is_set():
                continue
            is_keyframe, is_first_frame = publisher.take_keyframe_request() or is_first_frame, False
            publisher.publish_frame(bytes(2000), capture_time_us=time_us, tick_time_us=time_us, is_keyframe=is_keyframe)


def check_replay():
    space, start_event, stop_event = start_two_sites(len(STREAMS)), threading.Event(), threading.Event()
    for index in range(len(STREAMS)):
        start_thread(publish_frames, space, index, start_event, stop_event)
    time.sleep(2)
    threading.Timer(4, start_event.set).start()
    require_condition(start_recorder(space, STREAMS, duration_s=12).wait() == 0, "record failed")
    stop_event.set()
    time.sleep(1)
    viewers = [space.open_viewer(site, STREAMS) for site in "ab"]
    time.sleep(2)
    start_time = time.monotonic()
    exit_code = start_replay(space).wait()
    duration_s = time.monotonic() - start_time
    gap_s = max(viewer.get_longest_gap_s("b/0", start_time + 2) for viewer in viewers)
    expected_counts = [count_recorded_frames(stream) for stream in STREAMS]
    frame_counts = [[len(viewer.frames[stream]) for stream in STREAMS] for viewer in viewers]
    is_complete = all(
        count >= 0.9 * expected_count
        for counts in frame_counts
        for count, expected_count in zip(counts, expected_counts, strict=True)
    )
    actual = f"{frame_counts}, a gap of {gap_s} s, and the exit code {exit_code} after {duration_s:.1f} s"
    return is_complete and gap_s < 1, f"{expected_counts} frames at each viewer, and no gap of 1 s", actual


run_case(check_replay)
