"""A recording of `*/music` at site b, while the sites a and b both publish such a track."""

import time
from pathlib import Path

from harness.case import VIEWCAST, require_condition, run_viewcast, start_process
from harness.wan_space import WanSpace


def check_wildcard_take(recorder_peers, is_cut_off=True, tables=""):
    """Returns the result of a case that expects exit code 0 exactly if the recording has a/music."""
    space = WanSpace()
    space.add_mesh("ab")
    space.sites["b"] |= {"peers": recorder_peers, "tables": tables}
    space.set_link("a", "b", loss_ratio=1 if is_cut_off else 0)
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
