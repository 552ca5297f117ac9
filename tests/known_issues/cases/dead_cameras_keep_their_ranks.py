"""A viewer's pose ranks three of a studio's six cameras, and those three are killed.

Expected (ranking.md): the ranking moves to the live cameras, so the studio stays visible.
"""

import time

from harness.browser import start_studio
from harness.case import IS_CONTROL, run_case
from harness.clients import ViewerLog
from harness.loopback_space import GATEWAY_ADDRESS, get_credential, make_ring_pose


def check_delivery():
    cameras = start_studio(camera_count=6)
    log = ViewerLog([GATEWAY_ADDRESS], get_credential("a", "viewer-display"))

    def render_view(duration_s):
        for _ in range(10 * duration_s):
            log.viewer.set_pose(make_ring_pose(0, 12), fov_radians=0.8, max_stream_count=3)
            time.sleep(0.1)

    render_view(1)
    log.require_frames("a/0")
    for index, camera in enumerate(cameras):
        if (f"a/{index}" in log.ranking) != IS_CONTROL:
            camera.kill()
    render_view(15)
    frame_count = sum(log.count_frames(f"a/{index}", 2) for index in range(6))
    return frame_count >= 15, "frames of a live camera", f"{frame_count}, with the ranking {log.ranking}"


run_case(check_delivery, expected_failure="intermittent")
