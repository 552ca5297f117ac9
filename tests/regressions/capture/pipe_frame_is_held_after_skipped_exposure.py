"""A 15 fps `framed` pipe without capture times skips an exposure. The control skips none.

Expected: the frame after the skip reaches a viewer as quickly as the others, instead of waiting for half a period.
A busy machine delays only some frames, so the case compares the fastest such frame with the median of all frames. It
uses three camera processes, because the bug held only a process's first two such frames.
"""

import math
import statistics
import subprocess
import time

import viewcast
from harness.case import IS_CONTROL, VIEWCAST, require_condition, run_case, start_process, start_thread
from harness.inter_coded_pipe import encode_framed_frame
from harness.loopback_space import GATEWAY_ADDRESS, get_connection_options, get_credential, start_single_site

PERIOD_S = 1 / 15
FRAME_COUNT = 80
INDEXES_AFTER_SKIP = (45, 66)


def write_frames(first_index):
    """Runs one camera process. Returns the write time of each frame index."""
    options = ["--input", "-", "--format", "framed", "--live", "--max-capture-delay-ms", 10]
    command = [VIEWCAST, "camera", *get_connection_options("a", "camera-0"), *options]
    camera = start_process(command, "camera.log", stdin=subprocess.PIPE, bufsize=0)
    write_times, due_time = {}, time.monotonic() + 1
    for index in range(FRAME_COUNT):
        due_time += PERIOD_S * (2 if index in INDEXES_AFTER_SKIP and not IS_CONTROL else 1)
        time.sleep(max(0, due_time - time.monotonic()))
        write_times[first_index + index] = time.monotonic()
        camera.stdin.write(encode_framed_frame(first_index + index, capture_time=0, keyframe_interval=1))
    camera.stdin.close()
    camera.wait()
    return write_times


def check_delay():
    start_single_site()
    viewer = viewcast.Viewer([GATEWAY_ADDRESS], get_credential("a", "viewer-display"))
    viewer.set_ranking(["a/0"])
    write_times, delivery_times = {}, {}

    def record_frames():
        for event in viewer:
            delivery_times.update({int(frame.payload): time.monotonic() for frame in getattr(event, "frames", [])})

    start_thread(record_frames)
    for process_index in range(3):
        write_times |= write_frames(process_index * FRAME_COUNT)
    delays_s = {index: delivery_times.get(index, math.inf) - write_time for index, write_time in write_times.items()}
    median_delay_s = statistics.median(delays_s.values())
    require_condition(median_delay_s < math.inf, f"only {len(delivery_times)} of {len(write_times)} frames arrived")
    delay_s = min(delay_s for index, delay_s in delays_s.items() if index % FRAME_COUNT in INDEXES_AFTER_SKIP)
    limit_s = median_delay_s + PERIOD_S / 4
    return delay_s < limit_s, f"a delay below {limit_s * 1000:.1f} ms", f"{delay_s * 1000:.1f} ms"


run_case(check_delay)
