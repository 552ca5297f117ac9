"""An encoder with lookahead feeds `camera --live` with a declared delay, and is off the air for 2 s."""

import collections
import struct
import subprocess
import time

import viewcast
from harness.case import (
    IS_CONTROL,
    VIEWCAST,
    run_viewcast,
    start_process,
    start_thread,
    wait_for_precondition,
)
from harness.wan_space import WanSpace


def write_frames(pipe, lookahead_frame_count):
    """Each payload is the time of its exposure."""
    exposure_times = collections.deque()
    while True:
        exposure_times.append(time.monotonic())
        if len(exposure_times) > lookahead_frame_count:
            pipe.write(struct.pack("<IBBHqd", 8, 2, 1, 0, 0, exposure_times.popleft()))
        time.sleep(1 / 15)


def record_exposure_times(viewer, exposure_times):
    for event in viewer:
        exposure_times.extend(struct.unpack("<d", frame.payload)[0] for frame in getattr(event, "frames", []))


def check_hidden_pictures(lookahead_frame_count):
    held_count = 0 if IS_CONTROL else lookahead_frame_count
    space = WanSpace()
    space.add_mesh("ab", tables="[space]\ndeadline_ms = 5000")
    space.start_sites()
    options = [*space.get_connection_options("camera", "a", 0), "--input", "-", "--format", "framed", "--live"]
    options += ["--max-capture-delay-ms", 70 * held_count + 100]
    camera = start_process([VIEWCAST, "camera", *options], "camera.log", stdin=subprocess.PIPE, bufsize=0)
    start_thread(write_frames, camera.stdin, held_count)
    viewer = viewcast.Viewer(space.get_addresses("b"), space.get_credential("viewer", "b", "display"))
    viewer.set_ranking(["a/0"])
    exposure_times = []
    start_thread(record_exposure_times, viewer, exposure_times)
    wait_for_precondition(lambda: exposure_times, "a frame")
    url = f"http://127.0.0.1:{space.get_http_port('a', 0)}"
    run_viewcast("air", "off", url)
    off_time = time.monotonic()
    time.sleep(2)
    on_time = time.monotonic()
    run_viewcast("air", "on", url)
    wait_for_precondition(lambda: exposure_times[-1] > on_time + 1, "a frame after `air on`")
    hidden_count = sum(off_time < exposure_time < on_time for exposure_time in exposure_times)
    return hidden_count == 0, "no hidden picture", hidden_count
