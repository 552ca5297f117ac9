"""An application closes its viewer.

Expected: the status does not say that the viewer has stopped responding.
"""

import time

from harness.case import IS_CONTROL, run_case
from harness.wan_space import WanSpace


def check_problems():
    space = WanSpace()
    space.add_mesh("a")
    space.start_sites()
    space.start_cameras("a")
    log = space.open_viewer("a", ["a/0"])
    log.require_frames("a/0", 45)
    if not IS_CONTROL:
        log.viewer.close()
    time.sleep(20)
    kinds = space.list_problem_kinds("a")
    return "viewer_silent" not in kinds, "no viewer_silent", kinds


run_case(check_problems)
