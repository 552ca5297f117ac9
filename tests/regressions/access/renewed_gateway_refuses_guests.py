"""The only gateway of a space reads a list that revokes it, and restarts with a new credential. The control stops it
before the list is copied.

Expected: a guest gets frames again, because nobody gave `air off`.
"""

import shutil
import signal
import time
from pathlib import Path

from harness.case import IS_CONTROL, run_case, run_viewcast, wait_for_precondition, wait_until
from harness.clients import ViewerLog
from harness.wan_space import WanSpace


def check_guest():
    space = WanSpace()
    space.add_mesh("a")
    space.start_sites()
    space.start_cameras("a")
    run_viewcast("credential", "issue", "space", "viewer", "a/guest", "--expires", "1h")
    log = ViewerLog(space.get_addresses("a"), space.get_credential("viewer", "a", "guest"), ["a/0"])
    log.require_frames("a/0")
    run_viewcast("credential", "revoke", "space", "gateway", "a/0")
    run_viewcast("credential", "issue", "space", "gateway", "a/0")
    if not IS_CONTROL:
        shutil.copy("space/revocations.crl", "a-0")
        wait_for_precondition(lambda: "list 3 is in force" in Path("a-0.log").read_text(), "the revocation list")
        time.sleep(0.5)
    space.stop_process("a-0", signal.SIGTERM)
    shutil.copy("space/revocations.crl", "a-0")
    space.start_gateway("a", 0)
    time.sleep(2)
    frame_count = wait_until(lambda: log.count_frames("a/0", 1), 15)
    return frame_count > 0, "frames within 17 s", f"{frame_count} frames, with {log.statuses}"


run_case(check_guest)
