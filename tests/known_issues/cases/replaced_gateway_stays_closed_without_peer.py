"""A second process with the credential of a site's only gateway runs for 6 s. It stops, and so does the other site.

Expected: the first process serves its own studio again. In the control, the other site keeps running.
"""

import signal
import time
from pathlib import Path

from harness.case import IS_CONTROL, VIEWCAST, run_case, start_process
from harness.wan_space import WanSpace


def check_recovery():
    space = WanSpace()
    space.add_mesh("ab")
    space.start_sites()
    space.start_cameras("a")
    log = space.open_viewer("a", ["a/0"])
    log.require_frames("a/0", 45)
    Path("a-2").mkdir()
    text = Path("a-0.toml").read_text().replace(".1.1:7400", ".1.3:7400")
    Path("a-2.toml").write_text(text.replace('"a-0', '"a-2').replace(":8010", ":8012"))
    duplicate = start_process([VIEWCAST, "gateway", "a-2.toml"], "a-2.log")
    time.sleep(6)
    duplicate.kill()
    if not IS_CONTROL:
        space.stop_process("b-0", signal.SIGTERM)
    time.sleep(25)
    return log.check_recent_delivery(["a/0"])


run_case(check_recovery, expected_failure="intermittent")
