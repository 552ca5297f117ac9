"""A 1.5 s outage of the origin makes every browser change edges, which blanks hundreds for the next 20 s.

Two edges share one core, and the audience is sized so that they use about 70% of it and serve every frame. The origin
is paused for 1.5 s. No edge fails, so the capacity is unchanged. From 3 s after the origin has resumed, at most 1% of
the spectators may have a gap of over 1 s. The control leaves the pause out.
"""

import signal
import time
from collections import Counter
from pathlib import Path

from harness.case import IS_CONTROL, run_case
from harness.public_show import CORES, EdgePlan, Show, ShowPlan, sleep_until

FIRST_SPECTATOR_COUNT = 700
TARGET_CPU_SHARE = 0.7
PAUSE_S = 1.5
WINDOW_S = 25


def measure_cpu_share(show, duration_s):
    def read_cpu_seconds():
        tasks = [Path(f"/proc/{show.processes[name].pid}/task") for name in ("edge0", "edge1")]
        return sum(int(path.read_text().split()[0]) for task in tasks for path in task.glob("*/schedstat")) / 1e9

    start_seconds = read_cpu_seconds()
    time.sleep(duration_s)
    return (read_cpu_seconds() - start_seconds) / duration_s


def run_show():
    with Show(ShowPlan([EdgePlan(CORES[:1]), EdgePlan(CORES[:1])], camera_count=6, studio_cores=CORES[1:2])) as show:
        show.start_all()
        start_time = time.monotonic() + 3
        pause_time = start_time + 52
        window_times = (pause_time + PAUSE_S + 3, pause_time + PAUSE_S + 3 + WINDOW_S)
        load_cores = CORES[2:] if len(CORES) > 5 else CORES[1:]
        names = show.start_audience(
            FIRST_SPECTATOR_COUNT, [0, 1], (start_time, start_time + 8), window_times, load_cores
        )
        sleep_until(start_time + 18)
        spectator_count = round(FIRST_SPECTATOR_COUNT * max(TARGET_CPU_SHARE / measure_cpu_share(show, 3), 1.02))
        join_times = (start_time + 22, start_time + 36)
        names += show.start_audience(
            spectator_count - FIRST_SPECTATOR_COUNT, [0, 1], join_times, window_times, load_cores
        )
        sleep_until(pause_time - 4)
        cpu_share = measure_cpu_share(show, 3)
        viewer_counts = [show.count_browsers(index) for index in range(2)]
        print(f"before the pause: {viewer_counts} of {spectator_count} spectators, {cpu_share:.2f} cores")
        if cpu_share > 0.9 or sum(viewer_counts) < spectator_count:
            raise RuntimeError("the edges are overloaded before the pause")
        sleep_until(pause_time)
        if not IS_CONTROL:
            show.send_signal("relay0", signal.SIGSTOP)
            time.sleep(PAUSE_S)
            show.send_signal("relay0", signal.SIGCONT)
        result = show.collect_audience(names)
    print(
        f"the load generator's busy share is {result['busy_share']:.2f}; {result['counts']['connections']} connections"
    )
    gaps = Counter({int(gap_ms): count for gap_ms, count in result["longest_gap_ms"].items()})
    gap_count = sum(count for gap_ms, count in gaps.items() if gap_ms > 1000)
    return (
        gap_count <= spectator_count / 100,
        "no lasting gaps",
        (
            f"{gap_count} of {spectator_count} spectators had a gap of over 1 s, the longest of {max(gaps)} ms, "
            f"3 to {3 + WINDOW_S} s after the origin resumed (limit: 1%)"
        ),
    )


run_case(run_show, expected_failure="intermittent")
