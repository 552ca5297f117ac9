"""A studio's gateway loses power as site "old" (control: it gets SIGTERM) and returns renamed to "new". The operator
revokes "old".

Expected: the cameras of "old" leave the layout or the ranking, so a viewer that looks at that stage ranks the live
cameras.
"""

import shutil
import signal
import time
from pathlib import Path

import viewcast
from harness.case import IS_CONTROL, require_condition, run_case, run_viewcast, wait_until
from harness.wan_space import WanSpace

CAMERA_TABLES = "".join(
    f"[[cameras]]\nindex = {index}\nposition = [{x}, 1.2, 2.5]\norientation = [0, 0, 0, 1]\n"
    for index, x in enumerate([-1.0, 1.0])
)


def check_case():
    space = WanSpace()
    space.add_site("b", gateway_count=2)
    for site in "old", "new":
        space.add_site(site, camera_count=2, peers=["b"], tables=CAMERA_TABLES)
    space.start_sites("b", "old")
    space.start_cameras("old")

    def open_pose_viewer():
        log = space.open_viewer("b")
        log.viewer.set_pose(
            viewcast.Pose(position=(0, 1.6, 3), orientation=(0, 0, 0, 1)), fov_radians=1.6, max_stream_count=2
        )
        return log

    log = open_pose_viewer()
    require_condition(
        wait_until(lambda: log.count_frames("old/0", 1) and log.count_frames("old/1", 1), 20), "no frames at the start"
    )
    space.stop_process("old-cameras")
    space.stop_process("old-0", signal.SIGTERM if IS_CONTROL else signal.SIGKILL)
    space.start_sites("new")
    space.start_cameras("new")
    run_viewcast("credential", "revoke", "space", "site", "old")
    for index in 0, 1:
        shutil.copy("space/revocations.crl", f"b-{index}/revocations.crl")
        space.stop_process(f"b-{index}", signal.SIGTERM)
        space.start_gateway("b", index)
        time.sleep(3)
    require_condition(
        all("revocation list" in Path(f"b-{index}.log").read_text() for index in (0, 1)),
        "the revocation list is not in force",
    )
    log = open_pose_viewer()
    is_correct = wait_until(lambda: sorted(log.ranking) == ["new/0", "new/1"], 60)
    return is_correct, "the ranking new/0 and new/1 within 60 s", f"{log.ranking} with {log.statuses}"


run_case(check_case)
