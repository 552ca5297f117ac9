"""Two sites have references of 1 ms. The one-way delays of 60 and 130 ms between them swap at once.

Expected: as in release 0.3.0, a viewer keeps the streams of both sites.
"""

from harness.case import IS_CONTROL, run_case
from harness.simulation import Simulation, add_event, add_viewer, make_mesh_scenario


def check_delivery():
    scenario = make_mesh_scenario("ab", 25, delay_ms=60, wall_clock_error_ms=1)
    add_viewer(scenario, "a", {0: ["a/0", "b/0"]})
    add_event(scenario, 0, "set_link", sites=["b", "a"], delay_ms=130, one_way=True)
    if not IS_CONTROL:
        add_event(scenario, 12, "set_link", sites=["b", "a"], delay_ms=60, one_way=True)
        add_event(scenario, 12, "set_link", sites=["a", "b"], delay_ms=130, one_way=True)
    gap_s = Simulation(scenario).get_longest_gap_s("b/0", 10, 24)
    return gap_s < 3, "a gap in b/0 below 3 s", f"{gap_s} s"


run_case(check_delivery, expected_failure="deterministic")
