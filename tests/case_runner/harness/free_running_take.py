"""Records free-running cameras at the site "b", without a fault."""

import itertools
import time

import viewcast
from harness.case import start_thread
from harness.inter_coded_take import count_recorded_frames, start_recorder
from harness.wan_space import WanSpace

DURATION_S = 15


def publish_frames(publisher, start_time_us, frames_per_second):
    for index in itertools.count():
        publisher.wait_until(time_us := start_time_us + round(index * 1e6 / frames_per_second))
        publisher.publish_frame(bytes(1000), capture_time_us=time_us, is_keyframe=True)


def check_frame_counts(cameras):
    """`cameras` maps each stream, by rank, to its frame rate and its phase in milliseconds."""
    space = WanSpace()
    space.add_mesh(sorted({stream.split("/")[0] for stream in cameras}), delay_ms=30, camera_count=2)
    space.start_sites()
    time.sleep(3)
    start_time_us = time.monotonic_ns() // 1000
    for stream, (rate, phase_ms) in cameras.items():
        site, index = stream.split("/")
        publisher = viewcast.Publisher(space.get_addresses(site), space.get_credential("camera", site, index))
        start_thread(publish_frames, publisher, start_time_us + 1000 * phase_ms, rate)
    time.sleep(4)
    exit_code = start_recorder(space, list(cameras), DURATION_S).wait()
    try:
        counts = [count_recorded_frames(stream) for stream in cameras]
    except StopIteration:
        return False, "frames of every stream", f"a stream without frames, and the exit code {exit_code}"
    expected_counts = [int(rate * DURATION_S) for rate, _ in cameras.values()]
    is_correct = all(count >= 0.95 * expected for count, expected in zip(counts, expected_counts, strict=True))
    return is_correct, f"95% of {expected_counts} frames", f"{counts}, and the exit code {exit_code}"
