"""Sites are 120 ms apart, with ample capacity. Their gateways' turns, wakeups and datagram batches take 20 ms each.

Expected: the top rank gets 90% of its frames.
"""

from harness.case import IS_CONTROL, run_case
from harness.simulation import Simulation, add_viewer, make_mesh_scenario


def check_delivery():
    fields = {} if IS_CONTROL else {"host": {"turn_ms": 20, "wakeup_delay_ms": 20, "delivery_delay_ms": 20}}
    scenario = make_mesh_scenario("abc", 12, delay_ms=120, camera_count=3, wall_clock_error_ms=1, **fields)
    scenario["stream"].update(keyframe_interval=30, keyframe_size_ratio=4)
    add_viewer(scenario, "c", {0: ["a/0", "b/0", "a/1", "b/1"]})
    shares = [Simulation(scenario, seed).delivery_by_rank[0] for seed in range(1, 5)]
    return min(shares) >= 0.9, "90% of the top rank", f"{shares} by seed"


run_case(check_delivery, expected_failure="deterministic")
