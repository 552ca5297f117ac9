"""After a backup, a viewer is revoked while the computer's clock is 1 h ahead. With the correct time, it gets a new
credential, the backup is restored, and it is revoked again. In the control, the clock is always correct.

Expected: the gateway stops serving the newer credential.
"""

import os
import shutil
import struct
import time
from pathlib import Path

from harness.case import IS_CONTROL, compile_shim, run_case, run_viewcast, wait_for_precondition
from harness.wan_space import WanSpace


def check_revocation():
    space = WanSpace()
    space.add_mesh("a")
    run_viewcast("credential", "issue", "space", "viewer", "a/display")
    shutil.copytree("space", "backup")
    Path("offsets").write_bytes(struct.pack("3q", 0, 0, 0 if IS_CONTROL else 3600 * 10**9))
    environment = os.environ | {"LD_PRELOAD": compile_shim("clock_offsets"), "CLOCK_OFFSETS": "offsets"}
    run_viewcast("credential", "revoke", "space", "viewer", "a/display", env=environment)
    run_viewcast("credential", "issue", "space", "viewer", "a/display")
    space.start_sites()
    space.start_cameras("a")
    log = space.open_viewer("a", ["a/0"])
    log.require_frames("a/0")
    shutil.rmtree("space")
    os.rename("backup", "space")
    run_viewcast("credential", "revoke", "space", "viewer", "a/display")
    shutil.copy("space/revocations.crl", "a-0")
    wait_for_precondition(lambda: "is in force" in Path("a-0.log").read_text(), "the revocation list")
    time.sleep(4)
    frame_count = log.count_frames("a/0", 3)
    return frame_count == 0, "no frame for the revoked viewer", f"{frame_count} frames in 3 s"


run_case(check_revocation)
