"""Two sites without a time source have idle sessions. Their delays of 60 ms become 41 and 79 ms at once, and the first
then returns to 60 ms. A viewer starts 2.5 s later.

Expected: no instant spans more than it claims.
"""

from harness.case import IS_CONTROL, run_case
from harness.simulation import Simulation, add_event, add_viewer, make_mesh_scenario


def count_false_claims(seed):
    scenario = make_mesh_scenario("ab", 18, delay_ms=60, gateway_count=1, wall_clock_error_ms=None)
    add_viewer(scenario, "b", {13.5: ["b/0", "a/0"]}, sync_scope="site")
    add_event(scenario, 9.3, "set_link", sites=["a", "b"], delay_ms=60 if IS_CONTROL else 41, one_way=True)
    add_event(scenario, 9.3, "set_link", sites=["b", "a"], delay_ms=79, one_way=True)
    add_event(scenario, 11, "set_link", sites=["a", "b"], delay_ms=60, one_way=True)
    return Simulation(scenario, seed).count_violations("synchronization")


def check_claims():
    counts = [count_false_claims(seed) for seed in range(1, 13)]
    return not any(counts), "no false claim", f"{counts} in the runs"


run_case(check_claims)
