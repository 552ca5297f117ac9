"""A site without a time source restarts as its round trip grows from 40 to 120 ms.

Expected: from 2 s after the restart, it is not `site_down`.
"""

from harness.case import IS_CONTROL, require_condition, run_case
from harness.simulation import Simulation, add_event, add_viewer, make_mesh_scenario


def check_reasons():
    scenario = make_mesh_scenario("ab", 20, delay_ms=20, gateway_count=1, wall_clock_error_ms=None)
    add_viewer(scenario, "b", {0: ["a/0"]})
    add_event(scenario, 8, "kill_gateway", site="a", gateway=0, restart_after_s=0.5)
    if not IS_CONTROL:
        add_event(scenario, 8.2, "set_link", sites=["a", "b"], delay_ms=60)
    status = Simulation(scenario).list_statuses("a/0")[-1]
    require_condition(status["state"] == "granted", f"the stream did not return: {status}")
    delay_s = status["time_us"] / 1e6 - 8.5
    return delay_s < 2, "the stream within 2 s of the restart", f"{delay_s:.1f} s"


run_case(check_reasons)
