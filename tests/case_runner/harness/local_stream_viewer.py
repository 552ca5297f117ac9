"""A viewer at site b competes with others that rank the two streams which fit the uplink of site a."""

from harness.simulation import Simulation, add_viewer, make_mesh_scenario


def check_blanks(ranking, other_viewer_count):
    scenario = make_mesh_scenario("ab", 12, camera_count=4, uplink_mbps=2.8)
    add_viewer(scenario, "b", {0: ranking})
    for _ in range(other_viewer_count):
        add_viewer(scenario, "b", {0: ["a/0", "a/1"]})
    blank_ms = Simulation(scenario).report["blank_ms"]["max"]
    return blank_ms < 2000, "no 2,000 ms without a remote frame", f"{blank_ms} ms"
