"""A guest who may receive only site b ranks 8 Mbps of site a, whose uplink has 5 Mbps and carries no stream.

Expected: `plan` finds no gain in a faster uplink for site a. The control's guest ranks only site b.
"""

import re

from harness.case import IS_CONTROL, require_condition, run_case, run_viewcast
from harness.clients import ViewerLog
from harness.wan_space import WanSpace

FORBIDDEN_STREAMS = [f"a/{index}" for index in range(4)]


def check_gain():
    space = WanSpace()
    space.add_mesh("ab", camera_count=len(FORBIDDEN_STREAMS))
    space.sites["a"]["uplink_mbps"] = 5
    space.limit_rate("a", 5)
    space.start_sites()
    for site in "ab":
        space.start_cameras(site, layer_sizes=[16_000])
    credential = run_viewcast("credential", "issue", "space", "viewer", "b/guest", "--sites", "b").stdout.strip()
    ranking = ["b/0"] if IS_CONTROL else [*FORBIDDEN_STREAMS, "b/0"]
    ViewerLog(space.get_addresses("b"), credential, ranking).require_frames("b/0", 60)
    require_condition(space.read_status("a")["gateways"][0]["uplink_use_mbps"] == 0, "site a sends a stream")
    options = ["--sites", "a", "--record-s", 5, "--seeds", 2, "--threads", 1]
    table = run_viewcast("plan", f"http://127.0.0.1:{space.get_http_port('a', 0)}", *options).stdout
    print(table)
    gain = float(re.search(r"^upgrade a .* ([+-][\d.]+) \+/-", table, re.MULTILINE)[1])
    return gain < 1, "no gain from the idle uplink", f"{gain} points"


run_case(check_gain)
