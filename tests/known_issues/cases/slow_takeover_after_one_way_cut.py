"""The active gateway's packets to the only other site, 180 ms away, are lost, 10 times. Those in the other direction
arrive.

Expected: the viewers' inter-coded streams resume within 1 s of each cut.
"""

from harness.case import IS_CONTROL, run_case
from harness.simulation import Simulation, add_event, add_viewer, make_mesh_scenario


def check_recoveries():
    scenario = make_mesh_scenario("ab", 60, delay_ms=40 if IS_CONTROL else 180)
    scenario["stream"].update(mbps=0.6, keyframe_interval=60, keyframe_size_ratio=3)
    add_viewer(scenario, "a", {0: ["b/0"]})
    add_viewer(scenario, "b", {0: ["a/0"]})
    cut = {"site": "a", "peers": "sites", "direction": "outgoing", "duration_s": 2}
    for index in range(10):
        add_event(scenario, 8 + 5.013 * index, "cut_gateway", gateway=index % 2, **cut)
    slow_count = Simulation(scenario).count_violations("view_change.recovery")
    return slow_count == 0, "no slow recovery", slow_count


run_case(check_recoveries, expected_failure="deterministic")
