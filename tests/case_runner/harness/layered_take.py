"""Records and replays four cameras with the layers of docs/encoders.md: an intra-coded preview, and a main layer that
has key frames only on request."""

import threading
import time

import viewcast
from harness.case import require_condition, start_thread
from harness.inter_coded_take import count_recorded_frames, start_recorder, start_replay
from harness.wan_space import WanSpace

STREAMS = [f"b/{index}" for index in range(4)]


def _publish_frames(space, camera_index, is_publishing, stop_event):
    credential = space.get_credential("camera", "b", camera_index)
    with viewcast.Publisher(space.get_addresses("b"), credential, layer_utilities=(0.25, 1)) as publisher:
        start_time, needs_keyframe = time.monotonic(), True
        while not stop_event.is_set():
            publisher.wait_until(time_us := publisher.take_tick_us())
            if not is_publishing(camera_index, time.monotonic() - start_time):
                needs_keyframe = True
                continue
            layer = viewcast.Layer(bytes(5000), publisher.take_keyframe_request() or needs_keyframe)
            needs_keyframe = False
            publisher.publish_frame(
                bytes(2000), capture_time_us=time_us, tick_time_us=time_us, is_keyframe=True, upper_layers=[layer]
            )


def record_layered_take(is_publishing):
    """`is_publishing(camera_index, elapsed_s)` selects the frames. Returns a space of two sites 170 ms apart."""
    space, stop_event = WanSpace(), threading.Event()
    space.add_mesh(["a", "b"], delay_ms=170, camera_count=len(STREAMS))
    space.start_sites()
    time.sleep(3)
    for index in range(len(STREAMS)):
        start_thread(_publish_frames, space, index, is_publishing, stop_event)
    time.sleep(1)
    require_condition(start_recorder(space, STREAMS, duration_s=12).wait() == 0, "record failed")
    stop_event.set()
    time.sleep(1)
    return space


def check_layered_replay(space, apply_fault=lambda _: None):
    """Returns the result of a case. `apply_fault` gets the process of `replay`."""
    viewers = [
        space.open_viewer(site, STREAMS, accepts_partial_frames=is_partial)
        for site in "ab"
        for is_partial in (True, False)
    ]
    time.sleep(2)
    replay = start_replay(space)
    apply_fault(replay)
    exit_code = replay.wait()
    expected_counts = [count_recorded_frames(stream) for stream in STREAMS]
    frame_counts = [[viewer.count_frames(stream, 100, layer_count=2) for stream in STREAMS] for viewer in viewers]
    is_correct = all(
        count >= 0.9 * expected_count
        for counts in frame_counts
        for count, expected_count in zip(counts, expected_counts, strict=True)
    )
    return is_correct, f"{expected_counts} main frames at each viewer", f"{frame_counts}, and the exit code {exit_code}"
