"""Spectators who join before the cameras start overfill an edge's uplink, and all of them lose layer 0.

The edge states uplink_mbps = 14, which carries layer 0 for 20 of the 40 spectators. Those must be served, and the
others turned away for lack of bandwidth. The control states 100 Mbps.
"""

import time

from harness.case import IS_CONTROL, run_case
from harness.public_show import EdgePlan, Show, ShowPlan, sleep_until

SPECTATOR_COUNT = 40


def run_show():
    edge = EdgePlan(uplink_mbps=100 if IS_CONTROL else 14, thread_count=2)
    with Show(ShowPlan([edge], layer_mbps=[0.15])) as show:
        show.start_gateways()
        show.start_edges()
        start_time = time.monotonic() + 1
        window_times = (start_time + 13, start_time + 18)
        names = show.start_audience(SPECTATOR_COUNT, [0], (start_time, start_time + 1), window_times)
        sleep_until(start_time + 3)
        show.start_cameras()
        sleep_until(window_times[1] - 1)
        health_text = show.fetch_path(0, "/healthz")[1].strip()
        counts = show.collect_audience(names)["counts"]
    min_count, max_count = (SPECTATOR_COUNT, SPECTATOR_COUNT) if IS_CONTROL else (18, 22)
    return (
        min_count <= counts["served"] <= max_count and ("serving" if IS_CONTROL else "no bandwidth") in health_text,
        f"{min_count} to {max_count} served spectators, and a health check that states the reason",
        f"{counts['served']} served spectators, and {health_text!r}",
    )


run_case(run_show)
