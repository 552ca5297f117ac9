"""A site with an uplink of 1 Mbps has links of 100 ms to 47 others, and watches 12 of them. Its active gateway crashes.

Expected: complete instants resume within 1 s, as they do with an uplink of 20 Mbps.
"""

from harness.case import IS_CONTROL, run_case
from harness.simulation import Simulation, add_event, add_viewer, make_mesh_scenario


def check_recovery():
    sites = [f"s{index}" for index in range(48)]
    fields = {"wall_clock_error_ms": 1, "uplink_mbps": 8, "downlink_mbps": 8, "gateway_count": 1}
    scenario = make_mesh_scenario(sites, 11, delay_ms=100, **fields)
    scenario["links"] = [link for link in scenario["links"] if "s0" in link["sites"]]
    scenario["sites"][0].update(gateway_count=2, uplink_mbps=20 if IS_CONTROL else 1)
    scenario["stream"]["mbps"] = 0.1
    for site in sites[1::4]:
        add_viewer(scenario, "s0", {0: [f"{site}/0"]})
    add_event(scenario, 8, "kill_gateway", site="s0", gateway="busiest", restart_after_s=30)
    counts = [Simulation(scenario, seed).count_violations("view_change.recovery") for seed in (1, 2)]
    return not any(counts), "no missed recovery", f"{counts} by seed"


run_case(check_recovery)
