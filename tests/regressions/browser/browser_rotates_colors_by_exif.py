"""The JPEG of a payload of version 2 has an EXIF orientation of 180 degrees.

Expected (docs/payload-format.md): decodePointCloud gives the native decoder's colours. The control has 0 degrees.
"""

import statistics
import struct
from pathlib import Path

from harness.browser import STUDIO_URL, Page, start_studio
from harness.case import IS_CONTROL, run_case
from viewcast import rgbd

SAMPLE_PATH = Path(__file__).parents[3] / "fuzz/samples/rgbd/three_layers.bin"
HEADER_SIZE = 100


def insert_orientation(layer, orientation):
    exif = b"Exif\0\0II*\0" + struct.pack("<IHHHIII", 8, 1, 0x112, 3, 1, orientation, 0)
    segment = b"\xff\xe1" + struct.pack(">H", len(exif) + 2) + exif
    depth_size, color_size = struct.unpack_from("<II", layer, 12)
    offset = HEADER_SIZE + depth_size + 2
    return layer[:16] + struct.pack("<I", color_size + len(segment)) + layer[20:offset] + segment + layer[offset:]


def check_color():
    start_studio()
    layer = insert_orientation(SAMPLE_PATH.read_bytes().partition(b"VCDL")[0], 1 if IS_CONTROL else 3)
    expected = rgbd.Decoder().decode_layers([layer]).colors
    actual = Page(f"{STUDIO_URL}/dashboard").call_method(
        "evaluate",
        f"import('/viewcast.js').then((sdk) => sdk.decodePointCloud(new Uint8Array({list(layer)})))"
        ".then((cloud) => [...cloud.colors])",
    )
    error = statistics.fmean(abs(first - second) for first, second in zip(actual, expected, strict=True))
    return error < 3, "a mean colour difference below 3", error


run_case(check_color)
