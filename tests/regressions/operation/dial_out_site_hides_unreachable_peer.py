"""Site b lists site a under `[[peers]]`, and has been cut off from it since the start. Site c only dials b.
The sites a and b play music, and b records `--track '*/music'`.

Expected (docs/recording.md): `record` exits with 1, because a configured peer is unreachable. The control omits c.
"""

import time
from pathlib import Path

from harness.case import IS_CONTROL, VIEWCAST, require_condition, run_case, run_viewcast, start_process
from harness.wan_space import WanSpace


def check_exit_code():
    space = WanSpace()
    space.add_mesh("ab")
    space.set_link("a", "b", loss_ratio=1)
    if not IS_CONTROL:
        space.add_site("c", peers=["b"], is_public=False, time_keys="wall_clock_error_ms = 1")
    space.start_sites()
    for site in "ab":
        options = space.get_connection_options("track", site, "music")
        start_process([VIEWCAST, "audio", "send", *options, "--input", "/dev/zero"], "send.log")
    time.sleep(8)
    options = [*space.get_connection_options("viewer", "b", "display"), "--track", "*/music", "--duration-s", 5]
    result = run_viewcast("record", "take.mcap", *options, check=False)
    recording = Path("take.mcap").read_bytes()
    require_condition(b"b/music" in recording and b"a/music" not in recording, "the recording must have only b/music")
    return result.returncode == 1, "exit code 1", f"{result.returncode}: {result.stderr.splitlines()[-1]}"


run_case(check_exit_code)
