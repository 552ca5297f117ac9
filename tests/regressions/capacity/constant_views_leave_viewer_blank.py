"""Four sites have uplinks for 2 to 4 copies of a stream without layers. 32 viewers each choose remote streams once.

Expected: no viewer is blank for 2 s, because the uplinks could carry one stream of every view. In the control, each
viewer ranks only that stream.
"""

import itertools
import random

from harness.case import IS_CONTROL, require_condition, run_case
from harness.simulation import Simulation, add_viewer, make_mesh_scenario

SITES = "abcd"


def list_minimal_covers(rankings):
    """Returns the smallest sets of streams that have a stream of each ranking."""
    streams = sorted(set().union(*rankings))
    for size in range(1, len(streams) + 1):
        candidates = map(set, itertools.combinations(streams, size))
        if covers := [cover for cover in candidates if not any(map(cover.isdisjoint, rankings))]:
            return covers
    return []


def find_allocation(rankings_by_site, copy_counts):
    """Returns a cover for each site, such that no source sends more than its entry of `copy_counts`, or None."""
    for covers in itertools.product(*map(list_minimal_covers, rankings_by_site.values())):
        sources = [stream[0] for cover in covers for stream in cover]
        if all(sources.count(site) <= copy_counts[site] for site in SITES):
            return dict(zip(SITES, covers, strict=True))
    return None


def measure_blank_ms(seed):
    generator = random.Random(seed)
    copy_counts, rankings_by_site = {site: generator.randint(2, 4) for site in SITES}, {}
    for site in SITES:
        streams = [f"{source}/{index}" for source in SITES if source != site for index in range(4)]
        rankings_by_site[site] = [generator.sample(streams, generator.randint(2, 4)) for _ in range(8)]
    allocation = find_allocation(rankings_by_site, copy_counts)
    require_condition(allocation, "no allocation serves every viewer")
    scenario = make_mesh_scenario(SITES, 20, gateway_count=1, camera_count=4)
    for site in scenario["sites"]:
        site["uplink_mbps"] = 1.25 * copy_counts[site["name"]] + 0.5
    for site, rankings in rankings_by_site.items():
        for ranking in rankings:
            streams = [min(allocation[site].intersection(ranking))] if IS_CONTROL else ranking
            add_viewer(scenario, site, {generator.uniform(4, 5): streams})
    return Simulation(scenario).report["blank_ms"]["max"]


def check_blanks():
    blank_ms = measure_blank_ms(seed=3065)
    return blank_ms < 2000, "no blank of 2,000 ms", f"{blank_ms} ms"


run_case(check_blanks)
