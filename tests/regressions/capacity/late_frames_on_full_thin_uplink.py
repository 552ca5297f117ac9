"""Sites without a time source have routes that are 20 ms longer from a than to it. Site a's uplink of 0.6 Mbps is full,
one of its cameras trails by most of the deadline, and site b connects for the first time.

Expected: no frame is late.
"""

from harness.case import IS_CONTROL, run_case
from harness.simulation import Simulation, add_event, add_viewer, make_mesh_scenario

STREAMS = [f"a/{index}" for index in range(6)]
SEEDS = (170, 224, 371, 422, 608, 679)  # About 1 seed in 130 shows the bug.


def count_late_frames(seed):
    scenario = make_mesh_scenario("abc", 24, delay_ms=60, gateway_count=1, wall_clock_error_ms=None)
    scenario["sites"][0].update(uplink_mbps=0.6, camera_count=len(STREAMS))
    scenario["stream"]["mbps"] = 0.15
    for site in "bc":
        add_event(scenario, 0, "set_link", sites=["a", site], delay_ms=60 if IS_CONTROL else 80, one_way=True)
        add_viewer(scenario, site, {0: STREAMS[seed % 6 :] + STREAMS[: seed % 6]})
    add_viewer(scenario, "b", {0: ["b/0", *STREAMS[:3]]})
    add_event(scenario, 0, "kill_gateway", site="b", gateway=0, restart_after_s=12 + seed % 89 / 11)
    for step in range(18):
        add_event(scenario, 6 + step, "set_camera", stream="a/0", publish_delay_ms=140 + 4 * step)
    return Simulation(scenario, seed).count_violations("integrity.late")


def check_deadline():
    counts = [count_late_frames(seed) for seed in SEEDS]
    return not any(counts), "no late frame", f"{counts} in the runs"


run_case(check_deadline)
