"""Two sites without a time source have a route of 180 ms from a to b and 100 ms back. The control has 140 ms each way.

Expected (promise 4): no instant at b exceeds its stated spread.
"""

from harness.case import IS_CONTROL, require_condition, run_case
from harness.simulation import Simulation, add_event, add_viewer, make_mesh_scenario


def check_synchronization():
    scenario = make_mesh_scenario("ab", 12, delay_ms=140 if IS_CONTROL else 180, wall_clock_error_ms=None)
    add_viewer(scenario, "b", {0: ["b/0", "a/0"]})
    add_event(scenario, 0, "set_link", sites=["b", "a"], delay_ms=140 if IS_CONTROL else 100, one_way=True)
    simulation = Simulation(scenario)
    require_condition(len(simulation.list_events("instant")) > 100, "expected over 100 instants")
    violation_count = simulation.count_violations("synchronization")
    return violation_count == 0, "no violation of synchronization", violation_count


run_case(check_synchronization)
