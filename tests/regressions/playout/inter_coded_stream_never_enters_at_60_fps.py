"""Three sites have inter-coded cameras at 60 fps and references of 10 ms. A viewer of one adds the other two.

Expected: 2 s later, it gets 90% of the frames of each.
"""

from harness.case import IS_CONTROL, run_case
from harness.simulation import Simulation, add_viewer, make_mesh_scenario


def check_delivery():
    scenario = make_mesh_scenario("abc", 14, delay_ms=60, wall_clock_error_ms=2 if IS_CONTROL else 10)
    scenario.update(warmup_s=7, stream={"fps": 60, "mbps": 1, "keyframe_interval": 60})
    add_viewer(scenario, "c", {0: ["a/0"], 5: ["b/0", "a/0", "c/0"]})
    shares = Simulation(scenario).delivery_by_rank[:2]
    return min(shares) >= 0.9, "90% of the frames of both remote streams", shares


run_case(check_delivery)
