"""A stage-relative payload is placed by its site's stage.

Site names ignore letter case, and the library delivers the stream "nyc/0" of the site "NYC". The viewer decodes it as
docs/payload-format.md shows. In the control, the ranking has the site's own spelling.
"""

import math

from harness.capture_rig import FrameLog, connect_sensor, start_capture, start_studios, write_rig
from harness.case import IS_CONTROL, run_case, wait_for_precondition
from harness.depth_scene import CAMERA_TABLE
from viewcast import rgbd

STREAM = "NYC/0" if IS_CONTROL else "nyc/0"


def check_position():
    keys = f"stage = [8.0, 0.0, 0.0]\nstage_yaw_deg = 180\n[[sites.cameras]]\nindex = 0\n{CAMERA_TABLE}"
    start_studios({"NYC": keys})
    write_rig("NYC", "volume_min_meters = [-2, 0, -2]\nvolume_max_meters = [2, 3, 2]\n")
    connect_sensor(persons=[[1, 2.5, 0, 0]])
    start_capture()
    log = FrameLog("NYC", [STREAM])
    wait_for_precondition(log.viewer.get_layout, "the layout")

    log.wait_for_frames(30)
    cloud = rgbd.Decoder().decode_frame(log.frames[-1], log.viewer.get_layout())
    x_m, z_m = (sum(cloud.positions[axis::3]) / cloud.point_count for axis in (0, 2))
    error_m = math.hypot(x_m - 7, z_m)
    return (
        error_m < 0.1,
        "under 0.1 m",
        (f"the dancer is at x = {x_m:.2f} m, z = {z_m:.2f} m, which is {error_m:.2f} m from x = 7, z = 0"),
    )


run_case(check_position)
