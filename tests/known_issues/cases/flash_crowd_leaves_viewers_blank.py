"""Viewers at 23 sites, whose uplinks carry 2 to 5 copies of a stream without layers, turn to one studio's 10 cameras.

Expected: no viewer is blank for 2 s. Three cameras would serve every viewer.
"""

import random

from harness.case import IS_CONTROL, run_case
from harness.simulation import Simulation, add_viewer, make_mesh_scenario


def measure_blank_ms(seed):
    generator, sites = random.Random(seed), [f"s{index}" for index in range(24)]
    scenario = make_mesh_scenario(sites, 10, gateway_count=1, downlink_mbps=200)
    scenario.update(rate_scale=0.03, stream={"fps": 15, "mbps": 15})
    for site in scenario["sites"]:
        site["uplink_mbps"] = generator.choice([30, 50, 80]) * (4 if IS_CONTROL else 1)
    scenario["sites"][0].update(camera_count=10, uplink_mbps=200)
    for link in scenario["links"]:
        link["delay_ms"] = generator.uniform(20, 140)
    for site in sites[1:] * 2:
        first_index = generator.randrange(10)
        ranking = [f"s0/{(first_index + offset) % 10}" for offset in (0, 1, -1, 2)]
        add_viewer(scenario, site, {generator.uniform(3, 4): ranking})
    return Simulation(scenario).report["blank_ms"]["max"]


def check_blanks():
    blank_ms = max(measure_blank_ms(seed) for seed in (1, 5, 7))
    return blank_ms < 2000, "no blank of 2,000 ms", f"{blank_ms} ms"


run_case(check_blanks, expected_failure="deterministic")
