"""A site's only gateway is revoked, and replaced at a new address while it still runs. The camera moves to the
replacement. `air off` goes to the old gateway's listener. The control gives it to the replacement's.

Expected: `air off` fails, or the other site gets no further frame.
"""

import shutil
import time
from pathlib import Path

from harness.case import IS_CONTROL, VIEWCAST, run_case, run_viewcast, start_process, wait_for_precondition
from harness.clients import make_camera_command
from harness.wan_space import WanSpace


def check_leak():
    space = WanSpace()
    space.add_mesh("ab")
    space.start_sites()
    command = make_camera_command(space.get_credential("camera", "a", 0), ["10.1.1.1:7400", "10.1.1.3:7400"], 2000)
    start_process(command, "camera.log")
    log = space.open_viewer("b", ["a/0"])
    log.require_frames("a/0")
    run_viewcast("credential", "revoke", "space", "gateway", "a/0")
    run_viewcast("credential", "issue", "space", "gateway", "a/0")
    shutil.copy("space/revocations.crl", "b-0")
    wait_for_precondition(lambda: "dial_failure" in space.list_problem_kinds("a"), "the refusal of the old credential")
    Path("a-2").mkdir()
    shutil.copy("space/revocations.crl", "a-2")
    text = Path("a-0.toml").read_text()
    Path("a-2.toml").write_text(text.replace(".1.1:", ".1.3:").replace('"a-0', '"a-2').replace(":8010", ":8012"))
    start_process([VIEWCAST, "gateway", "a-2.toml"], "a-2.log")
    wait_for_precondition(lambda: log.count_frames("a/0", 2) >= 20, "frames through the replacement")
    result = run_viewcast("air", "off", f"http://127.0.0.1:{8012 if IS_CONTROL else 8010}", check=False)
    time.sleep(6)
    frame_count = log.count_frames("a/0", 5)
    actual = f"exit code {result.returncode}, {result.stdout.strip()!r} and {frame_count} frames in 5 s"
    return result.returncode != 0 or frame_count == 0, "a failed command, or no frame", actual


run_case(check_leak)
