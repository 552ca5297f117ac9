"""Each reload of an edge with a long list of revoked tickets stops all its frames for over half a second.

The list has 760,000 ids of the length that `viewcast ticket` issues, within the limit of 16 MiB, and does not change.
docs/public-show.md: "The running edges reload without an interruption". The control uses 1,000 ids.
"""

import signal
import time

from harness.case import IS_CONTROL, run_case, wait_for_precondition
from harness.public_show import CORES, EdgePlan, Show, ShowPlan, get_percentile, sleep_until

ID_COUNT = 1000 if IS_CONTROL else 760_000
RELOAD_COUNT = 3
MAX_GAP_MS = 300


def run_show():
    with Show(ShowPlan([EdgePlan(CORES[:2])], studio_cores=CORES[2:3])) as show:
        directory = show.get_edge_directory(0)
        (directory / "revoked.txt").write_text("".join(f"{index:020x}\n" for index in range(ID_COUNT)))
        text = (directory / "edge.toml").read_text()
        (directory / "edge.toml").write_text(text.replace("[audience]", '[audience]\nrevoked_tickets = "revoked.txt"'))
        show.start_all()
        start_time = time.monotonic() + 3
        window_times = (start_time + 5, start_time + 6 + 4 * RELOAD_COUNT)
        names = show.start_audience(50, [0], (start_time, start_time + 1), window_times)
        for index in range(RELOAD_COUNT):
            sleep_until(window_times[0] + 1 + 4 * index)
            show.send_signal("edge0", signal.SIGHUP)
        wait_for_precondition(
            lambda: show.read_log("edge0").count("reloaded") == RELOAD_COUNT, "the edge has reloaded", 10
        )
        gap_ms = get_percentile(show.collect_audience(names)["longest_gap_ms"], 0.5)
    return (
        gap_ms <= MAX_GAP_MS,
        "no interruption",
        (f"across {RELOAD_COUNT} reloads, the spectators' median longest gap is {gap_ms} ms (limit: {MAX_GAP_MS})"),
    )


run_case(run_show, expected_failure="intermittent")
