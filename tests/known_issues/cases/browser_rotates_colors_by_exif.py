"""The JPEG of a payload has an EXIF orientation of 180 degrees.

Expected (docs/payload-format.md): decodePointCloud gives the native decoder's colours. The control has 0 degrees.
"""

import struct

import viewcast
from harness.browser import STUDIO_URL, Page, start_studio
from harness.case import IS_CONTROL, run_case
from viewcast import rgbd

HEADER_SIZE = 100


def insert_orientation(layer, orientation):
    exif = b"Exif\0\0II*\0" + struct.pack("<IHHHIII", 8, 1, 0x112, 3, 1, orientation, 0)
    segment = b"\xff\xe1" + struct.pack(">H", len(exif) + 2) + exif
    depth_size, color_size = struct.unpack_from("<II", layer, 12)
    offset = HEADER_SIZE + depth_size + 2
    return layer[:16] + struct.pack("<I", color_size + len(segment)) + layer[20:offset] + segment + layer[offset:]


def check_color():
    start_studio()
    camera = rgbd.Camera(16, 16, viewcast.Pose(position=(0, 0, 0)), (20, 20), (8, 8))
    (layer,) = rgbd.Encoder(layer_count=1).encode_image(camera, b"\0\x08" * 256, b"\xff" * 384 + bytes(384))
    layer = insert_orientation(layer, 1 if IS_CONTROL else 3)
    expected = rgbd.Decoder().decode_layers([layer]).colors[0]
    actual = Page(f"{STUDIO_URL}/dashboard").call_method(
        "evaluate",
        f"import('/viewcast.js').then((sdk) => sdk.decodePointCloud(new Uint8Array({list(layer)})))"
        ".then((cloud) => cloud.colors[0])",
    )
    return abs(actual - expected) < 16, f"a red value of {expected} in the first point", actual


run_case(check_color)
