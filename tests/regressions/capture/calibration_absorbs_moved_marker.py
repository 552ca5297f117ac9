"""Two cameras see three markers each, of which they share two. Marker 1 moves by 0.2 m between their snapshots.

Expected (calibration.md): `solve` exits with 2 because a marker has moved, or else both positions are within 30 mm.
The depths are exact. The control moves no marker.
"""

from harness.case import IS_CONTROL, require_condition, run_case, run_viewcast
from harness.marker_scene import (
    create_studio,
    make_ring,
    measure_position_errors_mm,
    read_marker_cells,
    render_frame,
    take_snapshots,
)

SIDE_M = 0.162


def check_moved_marker():
    create_studio(2)
    sheets, poses = read_marker_cells(), make_ring(3)[:2]
    centers_by_camera = [
        {0: (0, 0), 1: (0, 1), 2: (1, 0.2)},
        {0: (0, 0), 1: (0, 1 if IS_CONTROL else 1.2), 3: (-1, 0.2)},
    ]
    output = take_snapshots(
        render_frame(pose, [(sheets[index], *center, SIDE_M) for index, center in centers.items()])
        for pose, centers in zip(poses, centers_by_camera, strict=True)
    )
    require_condition("[0, 1, 2]" in output and "[0, 1, 3]" in output, f"a marker was not found: {output}")
    result = run_viewcast("calibration", "solve", "rig.toml", check=IS_CONTROL)
    expected = "exit code 2, or position errors of at most 30 mm"
    if result.returncode != 0:
        return result.returncode == 2, expected, f"exit code {result.returncode}"
    errors_mm = measure_position_errors_mm(poses)
    return max(errors_mm) <= 30, expected, f"exit code 0 and errors of {errors_mm} mm: {result.stdout}"


run_case(check_moved_marker)
