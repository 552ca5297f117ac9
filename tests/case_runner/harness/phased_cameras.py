"""Free-running cameras at given phases, and a viewer with sync scope `site` at the site "a". There is no fault."""

import collections
import itertools
import time

import viewcast
from harness.case import start_thread
from harness.wan_space import WanSpace

Camera = collections.namedtuple(
    "Camera", "frames_per_second phase_ms publish_delay_ms keyframe_interval", defaults=(0, 1)
)


def publish_exposures(publisher, start_time_us, camera):
    for index in itertools.count():
        time_us = start_time_us + 1000 * camera.phase_ms + round(index * 1e6 / camera.frames_per_second)
        publisher.wait_until(time_us + 1000 * camera.publish_delay_ms)
        is_keyframe = publisher.take_keyframe_request() or index % camera.keyframe_interval == 0
        publisher.publish_frame(bytes(500), capture_time_us=time_us, is_keyframe=is_keyframe)


def start_cameras(cameras, delay_ms):
    """`cameras` maps each stream, by rank, to its Camera. Returns the space."""
    space = WanSpace()
    space.add_mesh(sorted({stream.split("/")[0] for stream in cameras}), delay_ms=delay_ms, camera_count=2)
    space.start_sites()
    publishers = [
        viewcast.Publisher(space.get_addresses(site), space.get_credential("camera", site, index))
        for site, index in (stream.split("/") for stream in cameras)
    ]
    time.sleep(3)
    start_time_us = time.monotonic_ns() // 1000
    for publisher, camera in zip(publishers, cameras.values(), strict=True):
        start_thread(publish_exposures, publisher, start_time_us, camera)
    time.sleep(4)
    return space


def view_cameras(cameras, delay_ms=20):
    """Returns a viewer of start_cameras after 13 s."""
    space = start_cameras(cameras, delay_ms)
    viewer = space.open_viewer("a", list(cameras), sync_scope="site")
    time.sleep(13)
    return viewer
