"""An edge whose uplink is 30% used refuses half of each view as uplink_full.

The edge states uplink_mbps = 400 and has 8 threads, the default on 8 cores. Two spectators each rank 4 streams of
15 Mbps, the rate in the brief. The control sets threads = 1.
"""

import time

from harness.case import IS_CONTROL, run_case
from harness.public_show import FRAMES_PER_SECOND, EdgePlan, Show, ShowPlan

SPECTATOR_COUNT = 2
WINDOW_S = 10


def run_show():
    edge = EdgePlan(uplink_mbps=400, thread_count=1 if IS_CONTROL else 8)
    with Show(ShowPlan([edge], studio_count=1, layer_mbps=[15])) as show:
        show.start_all()
        start_time = time.monotonic() + 3
        window_times = (start_time + 8, start_time + 8 + WINDOW_S)
        result = show.collect_audience(
            show.start_audience(SPECTATOR_COUNT, [0], (start_time, start_time + 1), window_times)
        )
    frame_share = result["totals"]["frames"] / (SPECTATOR_COUNT * 4 * FRAMES_PER_SECOND * WINDOW_S)
    return (
        frame_share >= 0.95,
        "every stream",
        (
            f"the spectators need 120 of 400 Mbps, and got {frame_share:.1%} of their frames (limit: 95%), with "
            f"{result['counts']['stream_refused:uplink_full']} refusals as uplink_full"
        ),
    )


run_case(run_show)
