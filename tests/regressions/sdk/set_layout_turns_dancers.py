"""A stage-relative payload is placed by its site's stage and yaw.

The viewer passes the gateway's layout, less one studio that it hides, to set_layout. Its layout must still put the
payload's camera where the layout has that camera. In the control, it does not call set_layout.
"""

import math

from harness.capture_rig import FrameLog, connect_sensor, start_capture, start_studios, write_rig
from harness.case import IS_CONTROL, run_case, wait_for_precondition
from harness.depth_scene import CAMERA_TABLE
from viewcast import rgbd


def check_pose():
    keys = f"stage_yaw_deg = 180\n[[sites.cameras]]\nindex = 0\n{CAMERA_TABLE}"
    start_studios({"nyc": "camera_count = 1", "lon": keys})
    write_rig("lon", "volume_min_meters = [-2, 0, -2]\nvolume_max_meters = [2, 3, 2]\n")
    connect_sensor(persons=[[1, 2.5, 0, 0]])
    start_capture()
    log = FrameLog("nyc", ["lon/0"])

    def find_site():
        return next((site for site in log.viewer.get_layout() if site.site_name == "lon"), None)

    site = wait_for_precondition(find_site, "the layout of lon")
    if not IS_CONTROL:
        log.viewer.set_layout([site])
    log.wait_for_frames(30)
    position = rgbd.Decoder().decode_image([log.frames[-1].payload], find_site()).camera.pose.position
    error_m = math.dist(position, find_site().cameras[0].pose.position)
    return (
        error_m < 0.1,
        "under 0.1 m",
        (
            f"the payload's camera is {error_m:.2f} m from that of the layout, "
            f"whose yaw is {math.degrees(find_site().stage_yaw_radians):.0f} of 180 degrees"
        ),
    )


run_case(check_pose)
