"""Spectators who join before the cameras start overfill an edge, and never move to the edge that has room.

Edge 0 has the uplink for layer 0 of about 45 spectators, and edge 1 for every layer of all 600. docs/public-show.md:
the page "selects a near edge with room, and moves to another when that one fails, fills or drains". The window starts
20 s after the cameras. The control starts the cameras before the spectators join.
"""

import time

from harness.case import IS_CONTROL, run_case
from harness.public_show import CORES, EdgePlan, Show, ShowPlan, sleep_until

SPECTATOR_COUNT = 600


def run_show():
    edges = [EdgePlan(CORES[:1], uplink_mbps=30), EdgePlan(CORES[:1], uplink_mbps=10000)]
    with Show(ShowPlan(edges, layer_mbps=[0.15, 0.15], studio_cores=CORES[1:2])) as show:
        show.start_gateways()
        if IS_CONTROL:
            show.start_cameras()
        show.start_edges()
        start_time = time.monotonic() + 3
        window_times = (start_time + 35, start_time + 45)
        names = show.start_audience(SPECTATOR_COUNT, [0, 1], (start_time, start_time + 8), window_times, CORES[2:])
        sleep_until(start_time + 15)
        if not IS_CONTROL:
            show.start_cameras()
        sleep_until(window_times[1] - 2)
        for index in range(2):
            print(
                f"edge {index}: {show.count_browsers(index)} browsers, /healthz "
                f"{show.fetch_path(index, '/healthz')[:2]}"
            )
        result = show.collect_audience(names)
    if result["busy_share"] > 0.9:
        raise RuntimeError(f"the load generator's busy share is {result['busy_share']:.2f}")
    short_count = SPECTATOR_COUNT - result["counts"]["served"]
    return (
        not (short_count > 0.05 * SPECTATOR_COUNT or result["counts"]["blank"] > 0),
        "a picture for every spectator",
        (
            f"{short_count} of {SPECTATOR_COUNT} spectators have under 95% of their frames, and "
            f"{result['counts']['blank']} have no picture, 20 to 30 s after the show began (limit: 5%, and 0)"
        ),
    )


run_case(run_show, expected_failure="intermittent")
