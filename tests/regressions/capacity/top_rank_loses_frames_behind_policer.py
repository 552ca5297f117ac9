"""Three sites fill a downlink of 16 Mbps whose policer has a burst size of 4 ms.

Expected: only lower ranks yield, so the top rank gets 98% of its frames.
"""

from harness.case import IS_CONTROL, run_case
from harness.simulation import Simulation, add_viewer, make_mesh_scenario


def check_delivery():
    scenario = make_mesh_scenario("abcd", 20, camera_count=3, wall_clock_error_ms=1, uplink_mbps=40, downlink_mbps=16)
    scenario["stream"]["mbps"] = 3
    if not IS_CONTROL:
        scenario["sites"][0]["downlink_queue"] = {"burst_kb": 8, "queue_ms": 0}
    add_viewer(scenario, "a", {0: [f"{site}/{index}" for index in range(3) for site in "bcd"]})
    shares = [Simulation(scenario, seed).delivery_by_rank[0] for seed in range(1, 4)]
    return min(shares) >= 0.98, "98% of the top rank", f"{shares} by seed"


run_case(check_delivery)
