"""A path of 20 Mbps and 180 ms carries a stream whose key frames have 227 kB, slightly below admission's limit.

Expected: the stream is delivered, or refused for a reason other than `keyframe`.
"""

from harness.case import IS_CONTROL, run_case
from harness.simulation import Simulation, add_viewer, make_mesh_scenario


def check_delivery():
    scenario = make_mesh_scenario("ab", 20, delay_ms=180)
    scenario["links"][0]["mbps"] = 20
    scenario["stream"].update(mbps=4, size_jitter=0, keyframe_interval=30, keyframe_size_ratio=4 if IS_CONTROL else 8.5)
    add_viewer(scenario, "b", {0: ["a/0"]}, last_hop={"mbps": 20, "delay_ms": 1})
    simulation = Simulation(scenario)
    share, reason = simulation.delivery_by_rank[0], simulation.list_statuses("a/0")[-1].get("reason")
    return share >= 0.9 or reason not in (None, "keyframe"), "frames or a refusal", f"a share of {share}, and {reason}"


run_case(check_delivery)
