"""Three sites have inter-coded cameras at 60 fps and references of 10 ms. A viewer of one adds the other two. One route
is 20 ms longer in one direction.

Expected: 2 s later, the viewer gets 90% of the frames of both remote streams.
"""

from harness.case import IS_CONTROL, run_case
from harness.simulation import Simulation, add_event, add_viewer, make_mesh_scenario


def check_delivery():
    scenario = make_mesh_scenario("abc", 20, delay_ms=60, wall_clock_error_ms=10)
    scenario.update(warmup_s=7, stream={"fps": 60, "mbps": 1, "keyframe_interval": 60})
    add_event(scenario, 0, "set_link", sites=["a", "c"], delay_ms=60 if IS_CONTROL else 80, one_way=True)
    add_viewer(scenario, "c", {0: ["a/0"], 5: ["b/0", "a/0", "c/0"]})
    results = {seed: Simulation(scenario, seed).delivery_by_rank for seed in range(1, 17)}
    failures = {seed: shares for seed, shares in results.items() if min(shares) < 0.9}
    return not failures, "90% of both streams on each seed", failures


run_case(check_delivery)
