"""A site without a time source is down for 60 s, and returns with a round trip of 120 ms instead of 40 ms.

Expected: a viewer has that site's stream, which it ranks first, 3 s later.
"""

from harness.case import IS_CONTROL, run_case
from harness.simulation import Simulation, add_event, add_viewer, make_mesh_scenario


def check_return():
    scenario = make_mesh_scenario("ab", 85, delay_ms=20, gateway_count=1, wall_clock_error_ms=None)
    add_viewer(scenario, "b", {0: ["a/0", "b/0"]})
    add_event(scenario, 10, "kill_gateway", site="a", gateway=0, restart_after_s=60)
    add_event(scenario, 20, "set_link", sites=["a", "b"], delay_ms=20 if IS_CONTROL else 60)
    gap_s = Simulation(scenario).get_longest_gap_s("a/0", 70, 84)
    return gap_s < 3, "a gap in a/0 below 3 s", f"{gap_s} s"


run_case(check_return)
