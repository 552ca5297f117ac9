"""A viewer ranks four equal streams. Their upper layers' key frames vary by 10%, and barely fit the deadline.

Expected: no lower rank has its upper layer twice as often as the top rank.
"""

from harness.case import IS_CONTROL, run_case
from harness.simulation import Simulation, add_viewer, make_mesh_scenario

STREAMS = [f"a/{index}" for index in range(4)]


def count_upper_layers(simulation):
    instants = [instant for instant in simulation.list_events("instant") if instant["time_us"] > 10e6]
    streams = [frame["stream"] for instant in instants for frame in instant["frames"] if frame.get("upper_digests")]
    return [streams.count(stream) for stream in STREAMS]


def check_admission():
    scenario = make_mesh_scenario("ab", 16, delay_ms=165, camera_count=4, uplink_mbps=25, downlink_mbps=100)
    scenario["links"][0]["mbps"] = 100
    upper_layer = {"mbps": 3, "utility": 1, "keyframe_interval": 30, "keyframe_size_ratio": 8 if IS_CONTROL else 21}
    scenario["stream"].update(mbps=3.3, layers=[{"mbps": 0.3, "utility": 0.25}, upper_layer])
    add_viewer(scenario, "b", {0: STREAMS})
    results = {seed: count_upper_layers(Simulation(scenario, seed)) for seed in range(26, 41)}
    failures = {seed: counts for seed, counts in results.items() if max(counts) >= 2 * counts[0]}
    return not failures, "no seed on which the top rank has far fewer upper layers", failures


run_case(check_admission, expected_failure="deterministic")
