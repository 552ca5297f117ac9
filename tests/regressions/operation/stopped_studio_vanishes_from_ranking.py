"""A viewer's pose sees two studios of ten cameras each, and the rig of one stops. In the control that rig has only the
three cameras that face the viewer.

Expected (ranking.md): a site whose cameras are all offline keeps its rank, so the viewer is told why it is missing.
"""

import math
import time

from harness.case import IS_CONTROL, run_case, start_thread, wait_for_precondition
from harness.loopback_space import make_ring_pose
from harness.wan_space import WanSpace


def format_cameras(ring_indexes):
    poses = [make_ring_pose(index * math.tau / 10, 3) for index in ring_indexes]
    return "".join(
        f"[[cameras]]\nindex = {index}\nposition = {list(pose.position)}\norientation = {list(pose.orientation)}\n"
        for index, pose in enumerate(poses)
    )


def check_refusal():
    space = WanSpace()
    space.add_mesh("abc", camera_count=10)
    space.sites["a"]["tables"] = format_cameras(range(10))
    space.sites["b"]["tables"] = format_cameras([0, 1, 9] if IS_CONTROL else range(10))
    space.start_sites()
    for site in "ab":
        space.start_cameras(site, layer_sizes=[1500])
    log = space.open_viewer("c")

    def update_pose():
        while True:
            log.viewer.set_pose(make_ring_pose(0, 8), fov_radians=1.2, max_stream_count=3)
            time.sleep(0.05)

    start_thread(update_pose)
    wait_for_precondition(lambda: log.count_frames("a/0", 2) > 20 and log.count_frames("b/0", 2) > 20, "both studios")
    space.stop_process("b-cameras")
    time.sleep(15)
    statuses = {stream: log.statuses.get(stream) for stream in log.ranking}
    return any(stream.startswith("b/") for stream in statuses), "a ranked and refused stream of b", statuses


run_case(check_refusal)
