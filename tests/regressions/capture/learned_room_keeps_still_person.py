"""A dancer stands still during `--learn-room`, leaves, and returns to the same position.

Expected: she is published after her return. In the control, the room is learned without her.
"""

import json
import struct

from harness.capture_rig import FrameLog, start_capture, start_studios, write_rig
from harness.case import IS_CONTROL, run_case, run_viewcast
from harness.depth_scene import get_intrinsics, render_depths
from harness.single_studio import encode_png, write_file
from viewcast import rgbd

WIDTH, HEIGHT = 160, 120
EMPTY_COUNT = 45


def encode_depths(depths):
    rows = [struct.pack(f">{WIDTH}H", *row) for row in struct.iter_unpack(f"<{WIDTH}H", depths)]
    return encode_png(WIDTH, rows, 16, 0)


def check_points():
    start_studios({"nyc": "camera_count = 1"})
    room, dancer = render_depths(WIDTH, HEIGHT), render_depths(WIDTH, HEIGHT, [(0, 2.5)])
    for name, images in (
        ("room", [room if IS_CONTROL else dancer] * 30),
        ("take", [room] * EMPTY_COUNT + [dancer] * 30),
    ):
        write_file(f"{name}/intrinsics.json", json.dumps(get_intrinsics(WIDTH, HEIGHT)))
        for index, depths in enumerate(images):
            write_file(f"{name}/{index}.png", encode_depths(depths))
    write_rig("nyc", source_keys='directory = "room"')
    run_viewcast("capture", "rig.toml", "--learn-room")
    write_rig("nyc", source_keys='directory = "take"\nloop = true')
    start_capture()
    log = FrameLog("nyc", ["nyc/0"])
    log.wait_for_frames(EMPTY_COUNT + 30)
    point_count = max(rgbd.Decoder().decode_frame(frame).point_count for frame in list(log.frames))
    return point_count > 500, "over 500 points", f"at most {point_count} points"


run_case(check_points)
