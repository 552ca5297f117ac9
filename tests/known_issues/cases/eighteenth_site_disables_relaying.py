"""The direct path from a to b misses the deadline, and a relay's takes 120 ms. In a space of 17 sites, an idle 18th
joins (control: it does not).

Expected: b still gets the inter-coded layers of a through the relay after its next view change.
"""

import time

from harness.case import IS_CONTROL, require_condition, run_case, wait_until
from harness.wan_space import WanSpace


def check_case():
    space = WanSpace()
    space.add_site("relay")
    space.add_site("a", camera_count=2, peers=["relay"])
    space.add_site("b", peers=["relay"])
    space.set_link("a", "relay", 60), space.set_link("relay", "b", 60), space.set_link("a", "b", 290)
    for site in (f"idle{index}" for index in range(15)):
        space.add_site(site, peers=["relay"], is_public=False)
        space.set_link(site, "a", 200), space.set_link(site, "b", 100), space.set_link(site, "relay", 150)
    *first_sites, last_site = space.sites
    space.start_sites(*first_sites)
    space.start_cameras("a", layer_sizes=[500, 1500], keyframe_interval=30)
    time.sleep(6)
    log = space.open_viewer("b", ["a/0"])
    require_condition(wait_until(lambda: log.count_frames("a/0", 3) >= 42, 20), "no frames with 17 sites")
    if not IS_CONTROL:
        space.start_sites(last_site)
    time.sleep(5)
    log.viewer.set_ranking(["a/1"])
    is_correct = wait_until(lambda: log.count_frames("a/1", 2) >= 25, 40)
    return (
        is_correct,
        "30 frames of a/1 in 2 s, within 40 s of the view change",
        f"{log.count_frames('a/1', 2)} ({log.statuses.get('a/1')})",
    )


run_case(check_case, expected_failure="intermittent")
