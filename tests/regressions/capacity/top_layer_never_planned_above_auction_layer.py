"""A camera has three inter-coded layers, and sites b and c each have a default viewer of it, on idle lines. Site b also
has a headset with its own deadline and a limit of two layers. The control has no headset.

Expected: b's default viewer gets all three layers.
"""

from harness.case import IS_CONTROL, run_case
from harness.simulation import Simulation, add_viewer, make_mesh_scenario


def check_top_layer():
    scenario = make_mesh_scenario("abc", 20, uplink_mbps=100, downlink_mbps=100)
    coding = {"keyframe_interval": 15, "keyframe_size_ratio": 2}
    layers = [{"mbps": mbps, "utility": utility, **coding} for mbps, utility in ((0.24, 0.25), (0.36, 0.5), (0.6, 1))]
    scenario["stream"].update(mbps=1.2, layers=layers)
    for site in "bc":
        add_viewer(scenario, site, {5: ["a/0"]})
    if not IS_CONTROL:
        add_viewer(scenario, "b", {3: ["a/0"]}, deadline_ms=250)
        scenario["viewers"][-1]["rankings"][0]["layer_limits"] = {"a/0": 2}
    instants = [instant for instant in Simulation(scenario).list_events("instant") if instant["time_us"] > 10e6]
    frames = [frame for instant in instants for frame in instant["frames"]]
    whole_count = sum(len(frame.get("upper_digests", [])) == 2 for frame in frames)
    return whole_count >= 135, "135 of 150 frames with three layers", f"{whole_count} of {len(frames)}"


run_case(check_top_layer)
