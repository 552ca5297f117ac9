"""32 sites that only dial out meet through one idle relay; one of them publishes, and the others watch (control: 28
sites).

Expected: every site receives the stream, and none is told that the running source is down.
"""

from harness.case import IS_CONTROL, require_condition, run_case, wait_until
from harness.wan_space import WanSpace


def check_case():
    space = WanSpace()
    space.add_site("relay", uplink_mbps=1000, downlink_mbps=1000)
    sites = [f"s{index}" for index in range(28 if IS_CONTROL else 32)]
    for index, site in enumerate(sites):
        space.add_site(site, camera_count=int(index == 0), peers=["relay"], is_public=False)
        space.set_link("relay", site, delay_ms=5 + index)
    space.start_sites()
    space.start_cameras("s0")
    viewers = {site: space.open_viewer(site, ["s0/0"]) for site in sites[1:]}

    def list_starved_sites():
        return {site: log.statuses.get("s0/0") for site, log in viewers.items() if log.count_frames("s0/0", 5) < 40}

    wait_until(lambda: not list_starved_sites(), 40)
    starved_sites = list_starved_sites()
    require_condition(
        len(starved_sites) < len(viewers) and not space.list_exited_processes(),
        "no site has frames, or a process exited",
    )
    frame_count = sum(len(viewers[site].frames["s0/0"]) for site in starved_sites)
    return (
        not starved_sites,
        f"frames at all {len(viewers)} sites within 40 s",
        f"{len(starved_sites)} starved sites with {frame_count} frames in all: {starved_sites}",
    )


run_case(check_case, expected_failure="intermittent")
