"""An edge with room refuses every newcomer for good, while /healthz answers 200.

Two edges have max_viewers = 300 each, and 600 spectators join over 20 s. Edge 0 has 8 threads, the default on 8 cores.
Every spectator must be served 10 s after the last one has joined. The control gives edge 0 one thread.
"""

import time

from harness.case import IS_CONTROL, run_case
from harness.public_show import CORES, EdgePlan, Show, ShowPlan, sleep_until

MAX_VIEWERS = 300


def run_show():
    edges = [EdgePlan(CORES[:1], max_viewers=MAX_VIEWERS, thread_count=count) for count in (1 if IS_CONTROL else 8, 1)]
    with Show(ShowPlan(edges, layer_mbps=[0.05], studio_cores=CORES[1:2])) as show:
        show.start_all()
        start_time = time.monotonic() + 3
        window_times = (start_time + 30, start_time + 40)
        names = show.start_audience(2 * MAX_VIEWERS, [0, 1], (start_time, start_time + 20), window_times, CORES[2:], 2)
        sleep_until(window_times[1] - 1)
        viewer_count = show.count_browsers(0)
        status_code, text, _ = show.fetch_path(0, "/healthz")
        result = show.collect_audience(names)
    print([name for name in result["counts"] if name.startswith("blank_error")])
    return (
        result["counts"]["blank"] <= 0,
        "a picture for every spectator",
        (
            f"{result['counts']['blank']} spectators have no picture (limit: 0); edge 0 has "
            f"{viewer_count} of {MAX_VIEWERS} "
            f"viewers, and its /healthz is {status_code} {text.strip()!r}"
        ),
    )


run_case(run_show, expected_failure="intermittent")
