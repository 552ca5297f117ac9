"""An uplink cannot carry rank 1, and carries ranks 2 and 4 but not also rank 3.

Expected: ranks 2 and 4 are delivered.
"""

from harness.case import IS_CONTROL, run_case
from harness.simulation import Simulation, add_event, add_viewer, make_mesh_scenario


def check_admission():
    scenario = make_mesh_scenario("ab", 6, delay_ms=30, camera_count=4, uplink_mbps=100, downlink_mbps=100)
    scenario.update(warmup_s=2, stream={"fps": 15, "mbps": 1.5})
    scenario["sites"][0]["uplink_mbps"] = 4 if IS_CONTROL else 4.68875
    add_viewer(scenario, "b", {0: ["a/0", "a/1", "a/2", "a/3"]})
    for stream, rate_factor in {"a/0": 10, "a/1": 2, "a/3": 0.04}.items():
        add_event(scenario, 0, "set_camera", stream=stream, rate_factor=rate_factor)
    results = {seed: Simulation(scenario, seed).delivery_by_rank for seed in range(1, 21)}
    failures = {seed: shares for seed, shares in results.items() if min(shares[1], shares[3]) < 0.9}
    return not failures, "90% of ranks 2 and 4 on each seed", failures


run_case(check_admission, expected_failure="deterministic")
