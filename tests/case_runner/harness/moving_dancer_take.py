"""Records the site "b" by pose, while its dancer runs in a circle, which changes the ranked camera."""

import math
import struct
import time

from harness.case import VIEWCAST, start_process, start_thread
from harness.loopback_space import format_camera_ring
from harness.wan_space import WanSpace
from viewcast.tracks import TrackClient

CAMERA_COUNT, PERIOD_S = 10, 4.5


def publish_positions(space, radius_m):
    credential = space.get_credential("track", "b", "dancers")
    client = TrackClient(space.get_addresses("b"), credential, bits_per_second=5000, messages_per_second=15)
    while True:
        angle = math.tau * time.monotonic() / PERIOD_S
        position = (radius_m * math.sin(angle), 0, radius_m * math.cos(angle))
        client.publish_message(struct.pack("<3f", *position), capture_time_us=client.get_time_us())
        time.sleep(0.1)


def start_space(radius_m):
    space = WanSpace()
    space.add_mesh(["a", "b"], delay_ms=150)
    space.sites["b"].update(camera_count=CAMERA_COUNT, tables=format_camera_ring(CAMERA_COUNT))
    space.start_sites()
    space.start_cameras("b")
    start_thread(publish_positions, space, radius_m)
    time.sleep(5)
    return space


def start_recorder(space, name, duration_s):
    """The log is NAME.log."""
    options = [*space.get_connection_options("viewer", "a", "recorder"), "--max-streams", 1, "--duration-s", duration_s]
    command = [VIEWCAST, "record", f"{name}.mcap", *options, "--position", 0, 1.5, 3, "--look-at", 0, 1, 0]
    return start_process(command, f"{name}.log")
