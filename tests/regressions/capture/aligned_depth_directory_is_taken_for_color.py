"""The 16-bit depth images are named after the RealSense ROS topic aligned_depth_to_color.

Expected: they are read as depths. The control names them aligned_depth.
"""

import shutil

from harness.case import IS_CONTROL, run_case, run_viewcast
from harness.single_studio import write_bundles, write_color_image, write_depth_image, write_file, write_rig


def check_layouts():
    write_bundles()
    write_rig('directory = "take"')
    name = "aligned_depth" if IS_CONTROL else "aligned_depth_to_color"
    layouts = [(name + "/{:06}.png", "color/{:06}.png"), (name + "_{:06}.png", "color_{:06}.png")]
    errors = []
    for depth_pattern, color_pattern in layouts:
        shutil.rmtree("take", ignore_errors=True)
        for number in range(3):
            write_depth_image("take/" + depth_pattern.format(number), 2000)
            write_color_image("take/" + color_pattern.format(number), (200, 100, 50))
        write_file("take/intrinsics.json", '{"fx": 60, "fy": 60, "cx": 31.5, "cy": 23.5}')
        result = run_viewcast("capture", "rig.toml", "--learn-room", check=False)
        if result.returncode != 0:
            errors.append(result.stderr.strip())
    return (
        not errors,
        "both layouts to be read",
        (f"{len(errors)} of {len(layouts)} layouts are refused {errors[:1]}"),
    )


run_case(check_layouts)
