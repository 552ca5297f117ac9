"""Site a's only gateway has no `[[peers]]`, so only site b dials. It is revoked through b (control: it is not). Then b
stops, and a's gateway restarts.

Expected: `air off` at that gateway reaches the camera, so it holds when a replacement starts with an empty disk.
"""

import shutil
import signal
import time

from harness.case import IS_CONTROL, run_case, run_viewcast, wait_for_precondition
from harness.wan_space import WanSpace


def check_confirmation():
    space = WanSpace()
    space.add_site("a", camera_count=1)
    space.add_site("b", peers=["a"], is_public=False)
    space.start_sites()
    space.start_cameras("a")
    log = space.open_viewer("b", ["a/0"])
    log.require_frames("a/0")
    if not IS_CONTROL:
        run_viewcast("credential", "revoke", "space", "gateway", "a/0")
        shutil.copy("space/revocations.crl", "b-0")
    time.sleep(5)
    space.stop_process("b-0")
    space.stop_process("a-0", signal.SIGKILL)
    space.start_gateway("a", 0)
    time.sleep(5)
    exit_code = run_viewcast("air", "off", f"http://127.0.0.1:{space.get_http_port('a', 0)}", check=False).returncode
    space.stop_process("a-0", signal.SIGKILL)
    shutil.rmtree("a-0")
    if not IS_CONTROL:
        run_viewcast("credential", "issue", "space", "gateway", "a/0")
    space.start_gateway("a", 0)
    space.start_gateway("b", 0)
    wait_for_precondition(lambda: log.count_frames("a/0", 1) or log.statuses["a/0"] == "offline/off_air", "a link")
    time.sleep(5)
    frame_count = log.count_frames("a/0", 6)
    return frame_count == 0, "no frame", f"{frame_count} frames after exit code {exit_code}"


run_case(check_confirmation)
