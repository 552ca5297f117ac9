"""One of three cameras states depths that are 25% too large, because its depth unit is wrong.

Expected (calibration.md): `solve` exits with 2, or else the two exact cameras are within 30 mm of their positions.
In the control all depths are exact.
"""

from harness.case import IS_CONTROL, run_case, run_viewcast
from harness.marker_scene import (
    DEFAULT_CENTERS,
    create_studio,
    make_ring,
    measure_position_errors_mm,
    read_marker_cells,
    render_frame,
    take_snapshots,
)

SIDE_M = 0.162


def check_depth_scale_error():
    create_studio(3)
    poses, depth_factors = make_ring(3), [1 if IS_CONTROL else 1.25, 1, 1]
    markers = [(cells, *center, SIDE_M) for cells, center in zip(read_marker_cells(), DEFAULT_CENTERS, strict=True)]
    take_snapshots(render_frame(pose, markers, factor) for pose, factor in zip(poses, depth_factors, strict=True))
    result = run_viewcast("calibration", "solve", "rig.toml", check=IS_CONTROL)
    expected = "exit code 2, or position errors of at most 30 mm for cameras 1 and 2"
    if result.returncode != 0:
        return result.returncode == 2, expected, f"exit code {result.returncode}"
    errors_mm = measure_position_errors_mm(poses)[1:]
    return max(errors_mm) <= 30, expected, f"exit code 0 and errors of {errors_mm} mm: {result.stdout}"


run_case(check_depth_scale_error)
