"""Three sites send 14.4 Mbps through a downlink of 18 Mbps, and all their routes become 45 ms longer at once.

Expected: the quality is back 2 s later, with every seed.
"""

from harness.case import IS_CONTROL, run_case
from harness.simulation import Simulation, add_event, add_viewer, make_mesh_scenario


def check_quality():
    scenario = make_mesh_scenario("abcd", 9, uplink_mbps=100, downlink_mbps=100, camera_count=4)
    scenario["sites"][3]["downlink_mbps"] = 18
    scenario["stream"].update(mbps=4.8, layers=[{"mbps": 0.48, "utility": 0.25}, {"mbps": 4.32, "utility": 1}])
    add_viewer(scenario, "d", {0: ["a/0", "b/0", "c/0"]})
    scenario["links"].sort(key=lambda link: link["sites"][1])
    for index, link in enumerate(scenario["links"]):
        link.update(mbps=100, delay_ms=20 + 7 * index)
        if "d" in link["sites"] and not IS_CONTROL:
            add_event(scenario, 4, "set_link", sites=link["sites"], delay_ms=link["delay_ms"] + 45)
    quality = min(Simulation(scenario, seed).report["quality_by_second"][6] for seed in range(1, 5))
    return quality > 0.9, "a quality over 0.9", f"{quality:.2f}"


run_case(check_quality)
