"""Viewers at six sites rank two layered streams of 5.5 Mbps. Each has a line of 3 Mbps with a queue of 50 ms.

Expected: in every session, the top rank keeps its layer 0 of 0.5 Mbps. The control has queues of 200 ms.
"""

import time

from harness.case import IS_CONTROL, run_case
from harness.wan_space import WanSpace

VIEWER_SITES = "bcdefg"


def check_top_rank():
    space = WanSpace()
    space.add_mesh("a" + VIEWER_SITES, camera_count=2)
    space.start_sites()
    space.start_cameras("a", layer_sizes=[4000, 12000, 30000])
    space.sites["outside"] = {"number": 0}
    for site in VIEWER_SITES:
        space.set_link(site, "outside", delay_ms=8)
        space.limit_rate(site, 3, "outside", queue_ms=200 if IS_CONTROL else 50)
    for _ in range(3):
        time.sleep(5)
        logs = {
            site: space.open_viewer(site, ["a/0", "a/1"], space.get_addresses(site, 2), accepts_partial_frames=True)
            for site in VIEWER_SITES
        }
        time.sleep(20)
        counts = {site: log.count_frames("a/0", 5) for site, log in logs.items()}
        problems = [problem["description"] for problem in space.read_status("a")["problems"]]
        if min(counts.values()) < 68:
            break
        for log in logs.values():
            log.viewer.close()
    losses = [text for text in problems if "loses frames" in text]
    return min(counts.values()) >= 68, "68 of the last 75 frames at each site", f"{counts}, with {losses}"


run_case(check_top_rank)
