"""Three sites without a time source start while a download fills the 250 ms queue of one. All routes are symmetric.

Expected (promises 1 and 4): no instant is late or out of sync.
"""

from harness.case import IS_CONTROL, run_case
from harness.simulation import Simulation, add_event, add_viewer, make_mesh_scenario


def check_promises():
    scenario = make_mesh_scenario("abc", 30, delay_ms=60, wall_clock_error_ms=None)
    scenario["sites"][0]["downlink_queue"] = {"queue_ms": 250}
    for site in "abc":
        add_viewer(scenario, site, {0: ["a/0", "b/0", "c/0"]})
    for index in range(2):
        add_event(scenario, 0.5, "kill_gateway", site="a", gateway=index, restart_after_s=14)
    if not IS_CONTROL:
        add_event(scenario, 1, "tcp_transfer", site="a", download=True, round_trip_ms=40, duration_s=24)
    counts = [Simulation(scenario, seed).count_violations("integrity", "synchronization") for seed in range(1, 7)]
    return not any(counts), "no late or unsynchronized instant", f"{counts} by seed"


run_case(check_promises)
