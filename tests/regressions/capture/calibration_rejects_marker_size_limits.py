"""A camera sees three markers whose black squares are 0.1 m wide, and another sees three that are 1 m wide.

Expected (calibration.md, "as long as the black square is 0.1 to 1 m wide"): both find all three markers.
The control has sides of 0.11 and 0.9 m.
"""

import re

from harness.case import IS_CONTROL, run_case
from harness.marker_scene import create_studio, make_pose, read_marker_cells, render_frame, take_snapshots


def check_marker_sizes():
    create_studio(2)
    sheets, frames = read_marker_cells(), []
    sides_m = (0.11, 0.9) if IS_CONTROL else (0.1, 1)
    for side_m, spacing_m, position in zip(sides_m, (0.5, 1.4), ((0.3, 1.5, 1.5), (1, 3, 3.5)), strict=True):
        centers = [(0, 0), (0, spacing_m), (spacing_m, 0)]
        markers = [(sheets[index], *center, side_m) for index, center in enumerate(centers)]
        frames.append(render_frame(make_pose(position), markers))
    marker_lists = re.findall(r"\[.*\]", take_snapshots(frames))
    return marker_lists == ["[0, 1, 2]"] * 2, f"the markers [0, 1, 2] with sides of {sides_m} m", marker_lists


run_case(check_marker_sizes)
