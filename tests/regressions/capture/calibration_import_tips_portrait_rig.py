"""A nerfstudio file with +Z up has five cameras in portrait on an arc, all 1 m high.

Expected (calibration.md: the format is assumed to have +Z up, and needs `--up` only if it has not): every camera is
1 m high, or else the import fails. The control mounts the cameras in landscape.
"""

import json
import math
import tomllib
from pathlib import Path

from harness.case import IS_CONTROL, run_case, run_viewcast


def make_frame(angle):
    right, up, back = (-math.sin(angle), math.cos(angle), 0), (0, 0, 1), (math.cos(angle), math.sin(angle), 0)
    if not IS_CONTROL:
        right, up = up, [-value for value in right]
    position = (2.5 * back[0], 2.5 * back[1], 1)
    return {"transform_matrix": [*zip(right, up, back, position, strict=True), (0, 0, 0, 1)]}


def check_camera_heights():
    frames = [make_frame(math.radians(degrees)) for degrees in range(-60, 61, 30)]
    Path("transforms.json").write_text(json.dumps({"w": 640, "h": 480, "fl_x": 500, "fl_y": 500, "frames": frames}))
    result = run_viewcast("calibration", "import", "transforms.json", "--meters-per-unit", 1, check=IS_CONTROL)
    expected = "heights of 1 m, or exit code 2"
    if result.returncode != 0:
        return result.returncode == 2, expected, f"exit code {result.returncode}"
    heights_m = [round(camera["position"][1], 2) for camera in tomllib.loads(result.stdout)["cameras"]]
    return set(heights_m) == {1}, expected, f"exit code 0 and heights of {heights_m} m: {result.stderr}"


run_case(check_camera_heights)
