"""Two sites have no time source. The delay from a to b grows from 80 to 180 ms, and stays there.

Expected: a viewer keeps the other site's stream, as the round trip stays below the deadline.
"""

from harness.case import IS_CONTROL, run_case
from harness.simulation import Simulation, add_event, add_viewer, make_mesh_scenario


def check_detour():
    scenario = make_mesh_scenario("ab", 30, delay_ms=80, wall_clock_error_ms=None)
    add_viewer(scenario, "b", {0: ["a/0", "b/0"]})
    add_event(scenario, 8, "set_link", sites=["a", "b"], delay_ms=180, one_way=not IS_CONTROL)
    gap_s = Simulation(scenario).get_longest_gap_s("a/0", 10, 29)
    return gap_s < 3, "a gap in a/0 below 3 s", f"{gap_s} s"


run_case(check_detour)
