"""viewcast_edge_refused_viewers_total does not count the newcomers that a full edge turns away.

docs/public-show.md: the metric counts "Newcomers who were turned away". 100 spectators join an edge with
max_viewers = 50, so it must be at least 50. The control sets max_viewers = 100.
"""

import time

from harness.case import IS_CONTROL, run_case
from harness.public_show import EdgePlan, Show, ShowPlan, sleep_until

SPECTATOR_COUNT = 100


def run_show():
    max_viewers = SPECTATOR_COUNT if IS_CONTROL else SPECTATOR_COUNT // 2
    with Show(ShowPlan([EdgePlan(max_viewers=max_viewers)])) as show:
        show.start_all()
        start_time = time.monotonic() + 3
        names = show.start_audience(
            SPECTATOR_COUNT, [0], (start_time, start_time + 5), (start_time + 8, start_time + 14)
        )
        sleep_until(start_time + 13)
        refusal_count = show.read_metrics(0)['refused_viewers_total{kind="browser"}']
        counts = show.collect_audience(names)["counts"]
    return (
        not (refusal_count < counts["blank"] or counts["served"] < 0.9 * max_viewers),
        "a count of every refusal",
        (
            f"{counts['served']} spectators are served, {counts['blank']} were turned away in "
            f"{counts['connections'] - counts['served']} connections, and refused_viewers_total is {refusal_count:.0f}"
        ),
    )


run_case(run_show)
