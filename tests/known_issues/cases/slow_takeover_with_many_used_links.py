"""A hub with an uplink of 1 Mbps watches 24 of its 47 neighbours, which are 100 ms away. Its active gateway crashes.

Expected: no viewer is blank for over 1 s, as with an uplink of 20 Mbps.
"""

from harness.case import IS_CONTROL, run_case
from harness.simulation import Simulation, add_event, add_viewer, make_mesh_scenario


def check_blank_duration():
    names = [f"s{index}" for index in range(48)]
    scenario = make_mesh_scenario(names, 11, wall_clock_error_ms=1, uplink_mbps=8, downlink_mbps=8, gateway_count=1)
    scenario["stream"]["mbps"] = 0.1
    scenario["sites"][0] |= {"gateway_count": 2, "uplink_mbps": 20 if IS_CONTROL else 1}
    scenario["links"] = [{"sites": ["s0", name], "mbps": 200, "delay_ms": 100} for name in names[1:]]
    add_event(scenario, 8, "kill_gateway", site="s0", gateway="busiest", restart_after_s=30)
    for name in names[1::2]:
        add_viewer(scenario, "s0", {0: [f"{name}/0"]})
    blank_ms = Simulation(scenario).report["blank_ms"]["max"]
    return blank_ms <= 1000, "no blank of over 1000 ms", blank_ms


run_case(check_blank_duration, expected_failure="deterministic")
