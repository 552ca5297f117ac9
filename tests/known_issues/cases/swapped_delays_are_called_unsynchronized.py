"""Two sites have references of 2 ms and cameras of 30 fps. Their one-way delays of 130 and 60 ms swap at once.

Expected: no stream is refused as `unsynchronized`, since no clock or camera has a fault.
"""

from harness.case import IS_CONTROL, run_case
from harness.simulation import Simulation, add_event, add_viewer, make_mesh_scenario


def check_reasons():
    scenario = make_mesh_scenario("ab", 7, delay_ms=60, wall_clock_error_ms=2)
    scenario["stream"]["fps"] = 30
    add_viewer(scenario, "b", {0: ["b/0", "a/0"]})
    add_event(scenario, 0, "set_link", sites=["a", "b"], delay_ms=130, one_way=True)
    if not IS_CONTROL:
        add_event(scenario, 3, "set_link", sites=["a", "b"], delay_ms=60, one_way=True)
        add_event(scenario, 3, "set_link", sites=["b", "a"], delay_ms=130, one_way=True)
    violation_count = Simulation(scenario).count_violations("rank_order.reason")
    return violation_count == 0, "no refusal without a cause in the scenario", violation_count


run_case(check_reasons, expected_failure="deterministic")
