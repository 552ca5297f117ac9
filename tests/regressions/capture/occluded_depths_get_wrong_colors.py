"""docs/capture.md: "A depth pixel that the colour camera does not see is also removed."

A dancer in red stands 1.2 m from the camera, and one in blue 3 m from it, partly behind the first. The colour camera is
52 mm beside the depth camera, as on a Kinect v2, so the first dancer hides a strip of the second from it. No point of
the second dancer may be red. In the control, both cameras are at one position.
"""

import array
import subprocess
import time

from harness.capture_rig import FrameLog, start_capture, start_studios, write_rig
from harness.case import IS_CONTROL, require_condition, run_case
from harness.depth_scene import format_frame, render_depths
from viewcast import rgbd

WIDTH, HEIGHT, FOCAL_LENGTH = 512, 424, 512 * 0.8
BASELINE_M = 0 if IS_CONTROL else 0.052
PERSONS = [(0, 1.2), (0.6, 3.0)]
COLORS = {1200: b"\xe0\x10\x10", 3000: b"\x10\x10\xe0"}


def check_colors():
    start_studios({"nyc": "camera_count = 1"})
    write_rig("nyc", "volume_min_meters = [-2, 0, -2]\nvolume_max_meters = [2, 3, 2]\n", 'pipe = "-"')
    capture = start_capture(stdin=subprocess.PIPE)
    color_view = render_depths(WIDTH, HEIGHT, [(x + BASELINE_M, depth) for x, depth in PERSONS])
    colors = b"".join(COLORS.get(depth, b"\x80\x80\x80") for depth in array.array("H", color_view))
    pixels = render_depths(WIDTH, HEIGHT, PERSONS) + colors
    keys = {
        "color_format": "rgb",
        "color_matrix": [FOCAL_LENGTH, 0, WIDTH / 2, 0, FOCAL_LENGTH, HEIGHT / 2, 0, 0, 1],
        "depth_to_color_translation_meters": [BASELINE_M, 0, 0],
    }
    log = FrameLog("nyc", ["nyc/0"])
    while len(log.frames) < 20:
        capture.stdin.write(format_frame(WIDTH, HEIGHT, pixels, capture_time_us=int(time.monotonic() * 1e6), **keys))
        capture.stdin.flush()
        time.sleep(1 / 15)
    cloud = rgbd.Decoder().decode_frame(log.frames[-1])
    indices = [index for index in range(cloud.point_count) if abs(cloud.positions[3 * index + 2] + 0.5) < 0.1]
    require_condition(len(indices) > 5000, f"the second dancer has only {len(indices)} points")
    red_count = sum(cloud.colors[3 * index] > cloud.colors[3 * index + 2] for index in indices)
    return (
        red_count < 0.03 * len(indices),
        "under 3% of them",
        (f"{red_count} of the blue dancer's {len(indices)} points are red"),
    )


run_case(check_colors)
