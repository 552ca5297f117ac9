"""The turns, wakeups and datagram batches of a viewer's gateways take 40 ms each, which a deadline of 600 ms covers.
The active one crashes.

Expected: the top stream resumes within 1 s.
"""

from harness.case import IS_CONTROL, run_case
from harness.simulation import Simulation, add_event, add_viewer, make_mesh_scenario


def check_gaps():
    scenario = make_mesh_scenario("ab", 11, delay_ms=60, camera_count=3, wall_clock_error_ms=1)
    scenario["deadline_ms"] = 600
    scenario["stream"].update(keyframe_interval=30, keyframe_size_ratio=4)
    if not IS_CONTROL:
        scenario["sites"][1]["host"] = {"turn_ms": 40, "wakeup_delay_ms": 40, "delivery_delay_ms": 40}
    add_viewer(scenario, "b", {0: ["a/0", "a/1"]})
    add_event(scenario, 8, "kill_gateway", site="b", gateway="busiest", restart_after_s=30)
    gaps_s = [Simulation(scenario, seed).get_longest_gap_s("a/0", 8, 11) for seed in range(1, 9)]
    return max(gaps_s) <= 1, "gaps of at most 1 s", f"{gaps_s} by seed"


run_case(check_gaps, expected_failure="deterministic")
