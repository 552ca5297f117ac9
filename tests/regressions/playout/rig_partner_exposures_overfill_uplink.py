"""The site "c" has cameras of 15 and 30 fps on one sync master, and the ticks follow other sites. Its uplink of 6 Mbps
carries the faster camera's 3.8 Mbps at one exposure per tick. In the control, both cameras have 30 fps.

Expected: a viewer that ranks only the faster camera gets it.
"""

import itertools
import time

import viewcast
from harness.case import IS_CONTROL, run_case, start_thread
from harness.wan_space import WanSpace

# The frame rate, the phase in milliseconds and the frame size.
CAMERAS = {
    "c/0": (30 if IS_CONTROL else 15, 33, 500),
    "c/1": (30, 33, 32000),
    "a/0": (15, 0, 500),
    "b/0": (15, 8, 500),
    "d/0": (15, 59, 500),
}


def publish_frames(publisher, start_time_us, frames_per_second, phase_ms, frame_size):
    for time_us in map(round, itertools.count(start_time_us + 1000 * phase_ms, 1e6 / frames_per_second)):
        publisher.wait_until(time_us)
        publisher.publish_frame(bytes(frame_size), capture_time_us=time_us, is_keyframe=True)


def check_delivery():
    space = WanSpace()
    space.add_mesh(["a", "b", "c", "d"], camera_count=2, uplink_mbps=6)
    space.limit_rate("c", 6)
    space.start_sites()
    start_time_us = time.monotonic_ns() // 1000 + 3_000_000
    for stream, settings in CAMERAS.items():
        site, index = stream.split("/")
        publisher = viewcast.Publisher(space.get_addresses(site), space.get_credential("camera", site, index))
        start_thread(publish_frames, publisher, start_time_us, *settings)
    time.sleep(7)
    viewer = space.open_viewer("a", ["c/1"])
    time.sleep(13)
    return viewer.check_recent_delivery(["c/1"])


run_case(check_delivery)
