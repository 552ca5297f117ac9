"""Two sites without a time source connect over 30 and 130 ms. The route heals, and a's gateways restart within 5 s.

Expected: 15 s after the healing, instants are synchronized.
"""

from harness.case import IS_CONTROL, run_case
from harness.simulation import Simulation, add_event, add_viewer, make_mesh_scenario


def check_synchronization():
    scenario = make_mesh_scenario("ab", 32, delay_ms=130, wall_clock_error_ms=None)
    add_viewer(scenario, "b", {23: ["b/0", "a/0"]})
    for time_s, delay_ms in ((0, 30), (8, 130)):
        add_event(scenario, time_s, "set_link", sites=["a", "b"], delay_ms=delay_ms, one_way=True)
    for gateway in () if IS_CONTROL else (0, 1):
        add_event(scenario, 10 + 3 * gateway, "stop_gateway", site="a", gateway=gateway, restart_after_s=1)
    violation_count = Simulation(scenario).count_violations("synchronization.spread")
    return violation_count == 0, "no unsynchronized instant", str(violation_count)


run_case(check_synchronization)
