"""An intra-coded camera's link to its only gateway is down for 1.5 s, in a space with a deadline of 5 s.

Expected: its viewer gets every frame, because all are repaired in time.
"""

from harness.case import IS_CONTROL, run_case
from harness.simulation import Simulation, add_event, add_viewer, make_mesh_scenario


def count_frames(has_outage):
    scenario = make_mesh_scenario("ab", 15, gateway_count=1, wall_clock_error_ms=1) | {"deadline_ms": 5000}
    add_viewer(scenario, "a", {0: ["a/0"]})
    if has_outage:
        add_event(scenario, 6, "cut_gateway", site="a", gateway=0, peers="cameras", direction="both", duration_s=1.5)
    return sum(len(instant["frames"]) for instant in Simulation(scenario).list_events("instant"))


def check_frame_count():
    expected_count, frame_count = count_frames(False), count_frames(not IS_CONTROL)
    return frame_count >= expected_count, f"{expected_count} frames", frame_count


run_case(check_frame_count)
