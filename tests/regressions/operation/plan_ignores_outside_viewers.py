"""An outside viewer ranks 8 Mbps of a studio whose uplink has 5 Mbps. The control's viewer is at the other studio.

Expected: `plan` finds a gain in a faster uplink, which the status names as the cause of the refusals.
"""

import re

from harness.case import IS_CONTROL, run_case, run_viewcast, start_process, wait_for_precondition
from harness.clients import make_camera_command
from harness.wan_space import WanSpace

STREAMS = [f"a/{index}" for index in range(4)]


def check_gain():
    space = WanSpace()
    space.add_mesh("ab", camera_count=len(STREAMS))
    space.sites["a"]["uplink_mbps"] = 5
    space.limit_rate("a", 5)
    space.set_link("a", None, 20)
    space.start_sites()
    for index in range(len(STREAMS)):
        command = make_camera_command(space.get_credential("camera", "a", index), space.get_addresses("a"), 16_000)
        start_process(command, "camera.log")
    site, network = ("b", 1) if IS_CONTROL else ("a", 2)
    space.open_viewer(site, STREAMS, gateways=space.get_addresses(site, network)).require_frames("a/0", 90)
    wait_for_precondition(lambda: {"uplink_full", "link_full"} & set(space.list_problem_kinds("a")), "a full uplink")
    options = ["--sites", "a", "--record-s", 8, "--seeds", 2, "--threads", 1]
    table = run_viewcast("plan", "http://127.0.0.1:8010", *options).stdout
    print(table)
    gain = float(re.search(r"^upgrade a .* ([+-][\d.]+) \+/-", table, re.MULTILINE)[1])
    quality = space.read_status(site)["gateways"][0]["quality"]
    return gain >= 5, f"a gain of at least 5 points from the measured quality {quality}", f"{gain} points"


run_case(check_gain)
