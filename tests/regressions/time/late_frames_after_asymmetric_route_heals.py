"""Two sites without a time source connect over a route of 320 ms from a to b and 120 ms back, which then grows to 320.

Expected (promise 1): b gets no frame of a, since each is older than the deadline of 300 ms.
"""

from harness.case import IS_CONTROL, run_case
from harness.simulation import Simulation, add_event, add_viewer, make_mesh_scenario


def check_deadline():
    scenario = make_mesh_scenario("ab", 18, delay_ms=320, wall_clock_error_ms=None)
    scenario["warmup_s"] = 0
    add_viewer(scenario, "b", {0: ["a/0"]})
    add_event(scenario, 0, "set_link", sites=["b", "a"], delay_ms=320 if IS_CONTROL else 120, one_way=True)
    add_event(scenario, 8, "set_link", sites=["b", "a"], delay_ms=320, one_way=True)
    times_us = [instant["time_us"] for instant in Simulation(scenario).list_events("instant")]
    return not times_us, "no frame", len(times_us)


run_case(check_deadline)
