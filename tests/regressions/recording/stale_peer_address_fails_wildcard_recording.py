"""Two studios are connected and play music. One also lists a former address of the other under `[[peers]]`.
Its file names both sites, as a bundle does.

Expected (configuration.md: one reachable member is enough): `record --track '*/music'` has both, and exits with 0.
"""

import time
from pathlib import Path

from harness.case import IS_CONTROL, VIEWCAST, require_condition, run_case, run_viewcast, start_process
from harness.wan_space import WanSpace


def check_exit_code():
    space = WanSpace()
    space.add_mesh("ab")
    if not IS_CONTROL:
        tables = '[space]\nsites = ["a", "b"]\n[[peers]]\naddresses = ["10.2.1.9:7400"]'
        space.sites["b"] |= {"peers": [], "tables": tables}
    space.start_sites()
    for site in "ab":
        options = space.get_connection_options("track", site, "music")
        start_process([VIEWCAST, "audio", "send", *options, "--input", "/dev/zero"], "send.log")
    time.sleep(8)
    options = [*space.get_connection_options("viewer", "b", "display"), "--track", "*/music", "--duration-s", 5]
    result = run_viewcast("record", "take.mcap", *options, check=False)
    require_condition(b"a/music" in Path("take.mcap").read_bytes(), "the recording lacks the remote track")
    return result.returncode == 0, "exit code 0", f"{result.returncode}: {result.stderr.splitlines()[-1]}"


run_case(check_exit_code)
