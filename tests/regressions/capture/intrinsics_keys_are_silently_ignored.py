"""intrinsics.json states its distortion or depth unit under the names of librealsense, OpenCV or the Azure Kinect SDK.

Expected: the value is used, or the command names the ignored key, as it does for a raw pipe's header.
The control uses the documented keys.
"""

import json

from harness.case import IS_CONTROL, require_condition, run_case, run_viewcast
from harness.single_studio import read_stored_frames, write_bundles, write_depth_image, write_file, write_rig

COEFFICIENTS = [0.25, -0.125, 0, 0, 0]
MEMBERS = [
    {"coeffs": COEFFICIENTS},
    {"dist_coeffs": [COEFFICIENTS]},
    {"k1": 0.25, "k2": -0.125},
    {"depth_units": 0.00025},
]
DOCUMENTED_MEMBERS = [{"distortion": COEFFICIENTS}, {"depth_unit_meters": 0.00025}]


def check_keys():
    write_bundles()
    write_depth_image("take/depth/0.png", 8000)
    write_rig('directory = "take"')
    ignored_keys = []
    cases = DOCUMENTED_MEMBERS if IS_CONTROL else MEMBERS
    for members in cases:
        write_file("take/intrinsics.json", json.dumps({"fx": 60, "fy": 60, "ppx": 31.5, "ppy": 23.5, **members}))
        result = run_viewcast("capture", "rig.toml", "--learn-room", check=False)
        key = next(iter(members))
        if key in result.stderr:
            continue
        require_condition(result.returncode == 0, result.stderr)
        header = read_stored_frames("rooms/camera-0.rgbd")[0][0]
        if header["distortion"][0] == 0 and header["depth_unit_meters"] > 0.0009:
            ignored_keys.append(key)
    return (
        not ignored_keys,
        "each key to apply, or a message",
        (f"{len(ignored_keys)} of {len(cases)} keys are ignored without a message: {ignored_keys}"),
    )


run_case(check_keys)
