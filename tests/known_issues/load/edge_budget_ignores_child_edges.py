"""An edge gives browsers 90% of its uplink although its child edges use half of it, so layer 0 is lost.

Edge 0 has a 200 Mbps line, states uplink_mbps = 200, and feeds 3 edges with about 110 Mbps. Its own 25 browsers need 60
Mbps for layer 0, so every layer 0 fits. docs/public-show.md: an edge that runs short of uplink "first withholds upper
layers from all its viewers". The control leaves the child edges without spectators, so they request nothing.
"""

import re
import time

from harness.case import IS_CONTROL, run_case
from harness.public_show import CORES, FRAMES_PER_SECOND, EdgePlan, Show, ShowPlan, limit_uplinks, sleep_until

UPLINK_MBPS = 200
CHILD_COUNT = 3
OWN_SPECTATOR_COUNT = 25
CHILD_SPECTATOR_COUNT = 24
WINDOW_S = 20


def run_show():
    plan = ShowPlan(
        [EdgePlan(uplink_mbps=UPLINK_MBPS)] + [EdgePlan() for _ in range(CHILD_COUNT)],
        camera_count=6,
        layer_mbps=[0.6, 2.4],
        relay_count=0,
        origins=["studio0"],
        has_camera_poses=True,
    )
    limit_uplinks([(UPLINK_MBPS, 30, [7500, 8500])])
    with Show(plan) as show:
        for index, url in enumerate(show.edge_urls):  # Each spectator stays at the edge of its link.
            path = show.get_edge_directory(index) / "edge.toml"
            path.write_text(re.sub(r"site_urls = \[[^\]]*\]", f'site_urls = ["{url}"]', path.read_text()))
        show.start_gateways()
        show.start_cameras()
        for index in range(CHILD_COUNT + 1):  # Edge 0 takes the studio's only slot.
            show.start_edge(index)
            show.wait_until_serving(index)
        start_time = time.monotonic() + 2
        window_times = (start_time + 20, start_time + 20 + WINDOW_S)
        audiences = {"own": (OWN_SPECTATOR_COUNT, [0], (start_time + 8, start_time + 12))}
        if not IS_CONTROL:
            audiences["child"] = (CHILD_SPECTATOR_COUNT, range(1, CHILD_COUNT + 1), (start_time, start_time + 1))
        names = {kind: show.start_audience(*entry, window_times, CORES[-1:]) for kind, entry in audiences.items()}
        sleep_until(window_times[1] - 1)
        print(f"edge 0: /healthz {show.fetch_path(0, '/healthz')[:2]}")
        shares = {}
        for kind, entry in audiences.items():
            result = show.collect_audience(names[kind])
            shares[kind] = result["totals"]["frames"] / (entry[0] * 4 * FRAMES_PER_SECOND * WINDOW_S)
            print(kind, {name: count for name, count in result["counts"].items() if "refused" in name})
    figures = ", ".join(f"{share:.1%} at the {kind} edges" for kind, share in shares.items())
    return (
        min(shares.values()) >= 0.97,
        "layer 0 of every stream",
        (f"spectators got layer 0 of {figures} (limit: 97%)"),
    )


run_case(run_show, expected_failure="intermittent")
