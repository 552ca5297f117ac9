"""In a space of 60 fps with references of 10 ms, a viewer ranks an inter-coded stream above another site's of 15 fps.

Expected: it gets 90% of the frames of both.
"""

from harness.case import IS_CONTROL, run_case
from harness.simulation import Simulation, add_event, add_viewer, make_mesh_scenario


def check_delivery():
    scenario = make_mesh_scenario("abc", 14, wall_clock_error_ms=2 if IS_CONTROL else 10)
    scenario["stream"].update(fps=60, keyframe_interval=60)
    add_event(scenario, 0, "set_camera", stream="b/0", fps=15)
    add_viewer(scenario, "c", {0: ["a/0", "b/0"]})
    shares = Simulation(scenario).delivery_by_rank
    return shares[0] >= 0.9 and shares[1] >= 0.9 / 4, "frames in 90% and 22.5% of the ticks", shares


run_case(check_delivery, expected_failure="deterministic")
