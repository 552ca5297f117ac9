"""A studio that is described with `camera_count` sends one copy of each track to each of up to 16 edges.

The studio is the origin of 6 edges. docs/edges.md: "Edges below a site with cameras: 1". docs/public-show.md: "the
whole audience takes at most one copy of each track from a studio". The control lists the same cameras with poses.
"""

import time

from harness.case import IS_CONTROL, run_case
from harness.public_show import EdgePlan, Show, ShowPlan, sleep_until

EDGE_COUNT = 6
SPECTATOR_COUNT = 60
CAMERA_COUNT = 4
LAYER_MBPS = [0.15, 0.6]
WINDOW_S = 6


def run_show():
    plan = ShowPlan(
        [EdgePlan() for _ in range(EDGE_COUNT)],
        studio_count=1,
        camera_count=CAMERA_COUNT,
        layer_mbps=LAYER_MBPS,
        relay_count=0,
        origins=["studio0"],
        has_camera_poses=IS_CONTROL,
    )
    with Show(plan) as show:
        show.start_all()
        start_time = time.monotonic() + 3
        window_times = (start_time + 12, start_time + 12 + WINDOW_S)
        names = show.start_audience(SPECTATOR_COUNT, range(EDGE_COUNT), (start_time, start_time + 2), window_times)
        sleep_until(window_times[0])
        first_metrics = [show.read_metrics(index) for index in range(EDGE_COUNT)]
        sleep_until(window_times[1])
        last_metrics = [show.read_metrics(index) for index in range(EDGE_COUNT)]
        served_count = show.collect_audience(names)["counts"]["served"]
    sizes = [
        last["received_bytes_total"] - first["received_bytes_total"]
        for first, last in zip(first_metrics, last_metrics, strict=False)
        if last["depth"] == 1
    ]
    copy_count = sum(sizes) * 8 / 1e6 / WINDOW_S / (CAMERA_COUNT * sum(LAYER_MBPS))
    return (
        not (len(sizes) > 1 or copy_count > 1.3 or served_count < 0.9 * SPECTATOR_COUNT),
        "one copy",
        (
            f"{served_count} of {SPECTATOR_COUNT} spectators are served; {len(sizes)} edges are "
            "directly below the studio, "
            f"which sends {copy_count:.1f} copies of its tracks (limit: 1)"
        ),
    )


run_case(run_show, expected_failure="intermittent")
