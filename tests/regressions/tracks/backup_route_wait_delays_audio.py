"""`audio receive --delay-ms 100` loses its own link for 50 ms. The track's route takes 20 ms, and the backup 260 ms.

Expected: the messages that arrive in time play at --delay-ms. The control has a backup route of 40 ms.
"""

import time
from pathlib import Path

from harness.case import IS_CONTROL, VIEWCAST, require_condition, run_case, start_process
from harness.wan_space import WanSpace


def check_delay():
    space = WanSpace()
    space.add_mesh("abc", delay_ms=20 if IS_CONTROL else 130)
    space.set_link("a", "b", delay_ms=20)
    space.set_link("b", None, delay_ms=1)
    space.start_sites()
    time.sleep(5)
    send_options = ["--input", "/dev/zero", *space.get_connection_options("track", "a", "music")]
    start_process([VIEWCAST, "audio", "send", *send_options], "send.log")
    start_process(
        f"exec {VIEWCAST} audio receive --track a/music --delay-ms 100 --output samples "
        f"--gateway {space.get_addresses('b', 2)[0]} --credential {space.get_credential('viewer', 'b', 'display')}",
        "receive.log",
    )
    time.sleep(6)
    space.set_link("b", None, delay_ms=1, loss_ratio=1)
    time.sleep(0.05)
    space.set_link("b", None, delay_ms=1)
    time.sleep(3)
    log = Path("receive.log").read_text()
    require_condition("a/music (available)" in log, f"the track is not available: {log}")
    warnings = [line for line in log.splitlines() if "too late" in line]
    return not warnings, "no late playout", warnings


run_case(check_delay)
