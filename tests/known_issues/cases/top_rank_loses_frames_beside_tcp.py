"""Three sites fill an uplink that has fq_codel. A TCP upload starts.

Expected: only lower ranks yield, so the top rank gets 98% of its frames.
"""

from harness.case import IS_CONTROL, run_case
from harness.simulation import Simulation, add_event, add_viewer, make_mesh_scenario


def check_delivery():
    scenario = make_mesh_scenario("abcd", 20, camera_count=8, wall_clock_error_ms=1, uplink_mbps=40, downlink_mbps=40)
    scenario["stream"]["mbps"] = 3
    scenario["sites"][0].update(uplink_mbps=24, uplink_queue={"discipline": "fq_codel"})
    for site in "bcd":
        add_viewer(scenario, site, {0: [f"a/{index}" for index in range(8)]})
    if not IS_CONTROL:
        add_event(scenario, 6, "tcp_transfer", site="a", download=False, round_trip_ms=40, duration_s=13)
    shares = [Simulation(scenario, seed).delivery_by_rank[0] for seed in range(1, 7)]
    return min(shares) >= 0.98, "98% of the top rank", f"{shares} by seed"


run_case(check_delivery, expected_failure="deterministic")
