"""The intrinsics have a depth_scale in millimetres per unit, as BOP data sets write it, and the rig file states the
unit.

Expected: the rig file's depth_unit_meters applies. The control's intrinsics have no depth_scale.
"""

import json

from harness.case import IS_CONTROL, run_case, run_viewcast
from harness.single_studio import write_bundles, write_depth_image, write_file, write_rig


def check_override():
    write_bundles()
    write_depth_image("take/depth/000000.png", 2000)
    errors = []
    for depth_scale in (1.0, 0.1):
        members = {} if IS_CONTROL else {"depth_scale": depth_scale}
        write_file("take/camera.json", json.dumps({"fx": 60, "fy": 60, "cx": 31.5, "cy": 23.5, **members}))
        write_rig(f'directory = "take"\nintrinsics_file = "take/camera.json"\ndepth_unit_meters = {depth_scale / 1000}')
        result = run_viewcast("capture", "rig.toml", "--learn-room", check=False)
        if result.returncode != 0:
            errors.append(result.stderr.strip())
    return (
        not errors,
        "depth_unit_meters to apply",
        (f"{len(errors)} of 2 takes are refused despite depth_unit_meters {errors[:1]}"),
    )


run_case(check_override)
