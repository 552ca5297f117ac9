"""Sends twice as many spectators to an edge of one core as it can serve. The control sends a seventh of them.

With fewer than 6 cores the load generator is too slow for that, so a busy loop halves the edge's core and the audience.
"""

import threading
import time

from harness.case import IS_CONTROL
from harness.public_show import CORES, EdgePlan, Show, ShowPlan, sleep_until

HAS_FEW_CORES = len(CORES) < 6
SPECTATOR_COUNT = (2240 if HAS_FEW_CORES else 4200) // (7 if IS_CONTROL else 1)
RANKING_LENGTH = 3
JOIN_S = 24
WINDOW_S = 24
PROBE_TIMEOUT_S = 5


def probe_health(show, probes):
    start_time = time.monotonic()
    status_code = show.fetch_path(0, "/healthz", timeout_s=PROBE_TIMEOUT_S)[0]
    probes.append((status_code, time.monotonic() - start_time))


def run_overload():
    """Returns the spectators' counters, and the status code and response time of one /healthz request a second."""
    plan = ShowPlan([EdgePlan(CORES[:1], max_viewers=7000)], camera_count=6, studio_cores=CORES[1:2])
    with Show(plan) as show:
        show.start_all()
        if HAS_FEW_CORES:
            show.start_process("busy_loop", CORES[:1], "sh", "-c", "while :; do :; done")
        start_time = time.monotonic() + 4
        window_times = (start_time + JOIN_S + 10, start_time + JOIN_S + 10 + WINDOW_S)
        load_cores = CORES[1:] if HAS_FEW_CORES else CORES[2:]
        names = show.start_audience(
            SPECTATOR_COUNT, [0], (start_time, start_time + JOIN_S), window_times, load_cores, RANKING_LENGTH
        )
        probes = []
        threads = [
            threading.Thread(target=probe_health, args=(show, probes)) for _ in range(WINDOW_S - PROBE_TIMEOUT_S)
        ]
        for index, thread in enumerate(threads):
            sleep_until(window_times[0] + index)
            thread.start()
        for thread in threads:
            thread.join()
        result = show.collect_audience(names)
    print(f"the load generator's busy share is {result['busy_share']:.2f}")
    if result["busy_share"] > 0.92:
        raise RuntimeError("the load generator is saturated; use 6 or more cores")
    return result, probes
