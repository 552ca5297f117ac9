"""Two studios play music. Site b has been cut off from a since its start, and records `--track '*/music'`.

Expected: `record` has the music of a, or exits with 1.
"""

import time
from pathlib import Path

from harness.case import IS_CONTROL, VIEWCAST, require_condition, run_case, run_viewcast, start_process
from harness.wan_space import WanSpace


def check_exit_code():
    space = WanSpace()
    space.add_mesh("ab")
    space.set_link("a", "b", loss_ratio=0 if IS_CONTROL else 1)
    space.start_sites()
    for site in "ab":
        command = [
            VIEWCAST,
            "audio",
            "send",
            *space.get_connection_options("track", site, "music"),
            "--input",
            "/dev/zero",
        ]
        start_process(command, "send.log")
    time.sleep(8)
    options = [*space.get_connection_options("viewer", "b", "display"), "--track", "*/music", "--duration-s", 5]
    exit_code = run_viewcast("record", "take.mcap", *options, check=False).returncode
    recording = Path("take.mcap").read_bytes()
    require_condition(b"b/music" in recording, "the recording lacks the local track")
    has_track = b"a/music" in recording
    return has_track == (exit_code == 0), "a/music or exit code 1", f"has_track = {has_track}, exit code {exit_code}"


run_case(check_exit_code)
