"""The colour image is a PPM file with 16 bits for each sample, as ffmpeg, dcraw and ImageMagick write deep images.

Expected: its colours, or a refusal. The control has 8 bits.
"""

import struct

from harness.case import IS_CONTROL, require_condition, run_case, run_viewcast
from harness.single_studio import read_stored_frames, write_bundles, write_depth_image, write_file, write_rig

COLOR = (200, 100, 50)


def check_colors():
    write_bundles()
    write_depth_image("take/depth/0.png", 2000)
    pixel = bytes(COLOR) if IS_CONTROL else struct.pack(">3H", *(256 * value + 7 for value in COLOR))
    write_file("take/color/0.ppm", f"P6\n64 48\n{255 if IS_CONTROL else 65535}\n".encode() + pixel * 64 * 48)
    write_file("take/intrinsics.json", '{"fx": 60, "fy": 60, "cx": 31.5, "cy": 23.5}')
    write_rig('directory = "take"')
    result = run_viewcast("calibration", "snapshot", "rig.toml", check=False)
    if result.returncode != 0:
        require_condition("0.ppm" in result.stderr, result.stderr)
        return (True, "the true colour, or a refusal", (f"refused: {result.stderr.strip()}"))
    color = tuple(read_stored_frames("snapshots/camera-0.rgbd")[0][2][:3])
    return (
        max((abs(left - right) for left, right in zip(color, COLOR, strict=False))) <= 2,
        "the true colour, or a refusal",
        (f"the colour {COLOR} is read as {color}"),
    )


run_case(check_colors)
