"""A viewer ranks 18 Mbps behind a Wi-Fi hop of 17 Mbps, which loses 1% of the packets and pauses for 150 ms every 4 s.

Expected: only lower ranks yield, so the top rank gets 98% of its frames, as it does behind such a hop of 80 Mbps.
"""

from harness.case import IS_CONTROL, run_case
from harness.simulation import Simulation, add_viewer, make_mesh_scenario


def check_delivery():
    scenario = make_mesh_scenario("ab", 20, camera_count=6, wall_clock_error_ms=1, uplink_mbps=60, downlink_mbps=60)
    scenario["stream"]["mbps"] = 3
    queue = {"queue_ms": 250, "aggregation_ms": 30, "pause_ms": 150, "pause_interval_s": 4}
    last_hop = {"mbps": 80 if IS_CONTROL else 17, "delay_ms": 1, "loss_percent": 1, "queue": queue}
    add_viewer(scenario, "b", {0: [f"a/{index}" for index in range(6)]}, last_hop=last_hop)
    shares = [Simulation(scenario, seed).delivery_by_rank[0] for seed in range(1, 21)]
    return min(shares) >= 0.98, "98% of the top rank", f"{shares} by seed"


run_case(check_delivery, expected_failure="deterministic")
