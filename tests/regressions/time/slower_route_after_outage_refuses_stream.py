"""Two sites have no time source. After an outage of 15 s, their one-way delays are 60 ms instead of 30 ms.

Expected: a viewer has the other site's stream, which it ranks first, 3 s after the outage.
"""

from harness.case import IS_CONTROL, run_case
from harness.simulation import Simulation, add_event, add_viewer, make_mesh_scenario


def check_delivery():
    scenario = make_mesh_scenario("ab", 40, delay_ms=30, wall_clock_error_ms=None)
    add_viewer(scenario, "a", {0: ["b/0", "a/0"]})
    add_event(scenario, 10, "set_link", sites=["a", "b"], loss_percent=100)
    add_event(scenario, 25, "set_link", sites=["a", "b"], loss_percent=0, delay_ms=30 if IS_CONTROL else 60)
    gap_s = Simulation(scenario).get_longest_gap_s("b/0", 25, 39)
    return gap_s < 3, "a gap in b/0 below 3 s", f"{gap_s} s"


run_case(check_delivery)
