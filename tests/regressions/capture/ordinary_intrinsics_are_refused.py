"""A directory's intrinsics have further keys or files that agree with the defaults. The control has none of them."""

import json
import shutil

from harness.case import IS_CONTROL, run_case, run_viewcast
from harness.single_studio import write_bundles, write_depth_image, write_file, write_rig

LENS = {"fx": 60, "fy": 60, "cx": 31.5, "cy": 23.5}
VARIANTS = [
    {"intrinsics.json": LENS | {"dist_coeffs": [[0] * 14]}},  # As from calibrateCamera with CALIB_RATIONAL_MODEL.
    {"intrinsics.json": LENS | {"dist_coeffs": None}},
    {"intrinsics.json": LENS | {"distortion_coefficients": {"k1": 0, "k2": 0}}},
    {"intrinsics.json": LENS | {"depth_units": "mm"}},
    {"intrinsics.json": LENS | {"depth_units": 1000, "depth_scale": 0.001}},  # A RealSense's advanced mode has µm.
    {"intrinsics.json": LENS, "intrinsics_aligned_depth_to_color.json": LENS},
]


def check_directories():
    write_bundles()
    write_rig('directory = "take"')
    errors = []
    for files in [{"intrinsics.json": LENS}] if IS_CONTROL else VARIANTS:
        for directory in ("take", "snapshots"):
            shutil.rmtree(directory, ignore_errors=True)
        write_depth_image("take/depth/0.png", 2000)
        for name, content in files.items():
            write_file(f"take/{name}", json.dumps(content))
        result = run_viewcast("calibration", "snapshot", "rig.toml", check=False)
        errors += [result.stderr.strip()] if result.returncode != 0 else []
    return not errors, "no refusal", f"{len(errors)}: {errors}"


run_case(check_directories)
