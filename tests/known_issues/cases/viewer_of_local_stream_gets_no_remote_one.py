"""An uplink carries two streams. Six viewers rank two of them, and a seventh ranks a third one and a local stream.

Expected: the seventh viewer's top rank displaces the others' second rank, as it does without the local stream.
"""

from harness.case import IS_CONTROL, run_case
from harness.simulation import Simulation, add_viewer, make_mesh_scenario


def check_blanks():
    scenario = make_mesh_scenario("ab", 12, camera_count=4, uplink_mbps=2.8)
    add_viewer(scenario, "b", {0: ["a/3"] if IS_CONTROL else ["a/3", "b/0"]})
    for _ in range(6):
        add_viewer(scenario, "b", {0: ["a/0", "a/1"]})
    blank_ms = Simulation(scenario).report["blank_ms"]["max"]
    return blank_ms < 2000, "no 2,000 ms without a remote frame", f"{blank_ms} ms"


run_case(check_blanks)
