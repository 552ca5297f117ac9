"""Renders depth cameras that look at the sheets of `viewcast calibration markers`, and calibrates them."""

import json
import math
import re
import sys
import tomllib
from pathlib import Path

import numpy

from harness.bundled_space import format_site, write_bundles
from harness.case import run_viewcast

CELL_COUNT = 6
ROOM_MIN, ROOM_MAX = numpy.array([-6, 0, -6.0]), numpy.array([6, 5, 6.0])
DEFAULT_CENTERS = [(0, 0), (0, 1), (1, 0.2), (-1, 0.2), (0.1, -1), (0.9, -0.9), (-0.9, -0.9), (1, 1.1)]
# Writes the frame in the file argv[1] at 30 fps.
DRIVER = """import json, sys, time
line, _, images = open(sys.argv[1], "rb").read().partition(b"\\n")
while True:
    header = json.loads(line) | {"capture_time_us": time.monotonic_ns() // 1000}
    sys.stdout.buffer.write(json.dumps(header).encode() + b"\\n" + images)
    sys.stdout.buffer.flush()
    time.sleep(1 / 30)
"""


def read_marker_cells():
    """Returns for each sheet an array, by rows from the top, that is true for a white cell."""
    run_viewcast("calibration", "markers", "markers.pdf")
    sheets = []
    for stream in re.findall(rb"stream(.*?)endstream", Path("markers.pdf").read_bytes(), re.DOTALL):
        rectangles = numpy.array(re.findall(rb"([\d.]+) ([\d.]+) ([\d.]+) [\d.]+ re", stream), float)
        columns, rows = numpy.rint((rectangles[:, :2] - rectangles[:, :2].min(0)) / rectangles[0, 2]).astype(int).T
        sheets.append(numpy.ones((CELL_COUNT, CELL_COUNT), bool))
        sheets[-1][CELL_COUNT - 1 - rows, columns] = False
    return sheets


def make_pose(position, target=(0, 0.3, 0), roll_radians=0):
    """Returns the position, and the rotation from OpenCV's camera axes to the studio's."""
    forward = numpy.subtract(target, position) / math.dist(target, position)
    right = numpy.cross(forward, (0, 1, 0))
    right /= numpy.linalg.norm(right)
    down = numpy.cross(forward, right)
    cosine, sine = math.cos(roll_radians), math.sin(roll_radians)
    return numpy.array(position, float), numpy.stack(
        [cosine * right + sine * down, cosine * down - sine * right, forward], 1
    )


def make_ring(camera_count, radius_m=2.5, height_m=1.8, **options):
    angles = [0.3 + index * math.tau / camera_count for index in range(camera_count)]
    return [
        make_pose((radius_m * math.sin(angle), height_m, radius_m * math.cos(angle)), **options) for angle in angles
    ]


def cast_rays(pose, width, height, focal_length):
    """Returns each pixel's depth, and its point on the room's walls, floor or ceiling."""
    position, rotation = pose
    x, y = numpy.meshgrid(numpy.arange(width) - (width - 1) / 2, numpy.arange(height) - (height - 1) / 2)
    rays = numpy.stack([x / focal_length, y / focal_length, numpy.ones_like(x)], -1) @ rotation.T + 1e-12
    depths = ((numpy.where(rays > 0, ROOM_MAX, ROOM_MIN) - position) / rays).min(-1)
    return depths, position + rays * depths[..., None]


def render_frame(pose, markers, depth_factor=1, width=640, height=480, focal_length=420):
    """Each marker is (cells, x, z, side) in metres. The colours have twice the depths' resolution."""
    depths = cast_rays(pose, width, height, focal_length)[0] * depth_factor
    points = cast_rays(pose, 2 * width, 2 * height, 2 * focal_length)[1]
    grey = numpy.full(points.shape[:2], 120.0)
    for cells, x, z, side in markers:
        column, row = (
            (points[..., axis] - center) / side * CELL_COUNT + CELL_COUNT / 2 + 1 for axis, center in ((0, x), (2, z))
        )
        is_inside = (
            (points[..., 1] < 1e-6) & (numpy.minimum(column, row) >= 0) & (numpy.maximum(column, row) < CELL_COUNT + 2)
        )
        sheet = numpy.pad(cells, 1, constant_values=True)
        grey[is_inside] = numpy.where(sheet[row[is_inside].astype(int), column[is_inside].astype(int)], 230, 25)
    header = {
        "width": width,
        "height": height,
        "fx": focal_length,
        "fy": focal_length,
        "cx": (width - 1) / 2,
        "cy": (height - 1) / 2,
        "color_width": 2 * width,
        "color_height": 2 * height,
    }
    images = numpy.rint(depths * 1000).astype("<u2").tobytes() + grey.astype(numpy.uint8).repeat(3).tobytes()
    return json.dumps(header).encode() + b"\n" + images


def create_studio(camera_count):
    run_viewcast("init", "space")
    write_bundles(format_site("a", [7400], f"camera_count = {camera_count}"))


def take_snapshots(frames):
    """Writes rig.toml with one camera for each frame, and returns the command's output."""
    tables = ""
    for index, frame in enumerate(frames):
        Path(f"frame-{index}").write_bytes(frame)
        command = json.dumps([sys.executable, "-c", DRIVER, f"frame-{index}"])
        tables += f'[[cameras]]\nbundle = "bundles/clients/a/camera-{index}"\ncommand = {command}\n'
    Path("rig.toml").write_text(tables)
    return run_viewcast("calibration", "snapshot", "rig.toml").stdout


def measure_position_errors_mm(poses):
    cameras = tomllib.loads(Path("cameras.toml").read_text())["cameras"]
    return [round(1000 * math.dist(camera["position"], pose[0])) for camera, pose in zip(cameras, poses, strict=True)]
