"""Spectators whom the last edge refuses for lack of uplink are told `unreachable` and `no_frames` for good.

Each of two edges has the uplink for about 58 of the 90 spectators. One is killed, and the other turns the rest away as
"no bandwidth for another viewer". 12 s later, each stream of a spectator without a picture must stand refused with the
reason `bandwidth`. The control leaves the kill out.
"""

import json
import signal
import time
from collections import Counter

from harness.case import IS_CONTROL, run_case
from harness.public_show import EdgePlan, Show, ShowPlan, sleep_until

SPECTATOR_COUNT = 90


def find_final_reason(history_path, end_time_s):
    """Returns the reason of the newest refusal, or None if the spectator had an instant in the last 2 s."""
    events = [json.loads(line) for line in history_path.read_text().splitlines()]
    if any(event.get("frames") and event["time_us"] > (end_time_s - 2) * 1e6 for event in events):
        return None
    return next((event["reason"] for event in reversed(events) if event.get("state") == "refused"), "none")


def run_show():
    with Show(ShowPlan([EdgePlan(uplink_mbps=40), EdgePlan(uplink_mbps=40)], layer_mbps=[0.15])) as show:
        show.start_all()
        start_time = time.monotonic() + 3
        window_times = (start_time + 20, start_time + 26)
        options = ["--history-directory", "histories"]
        names = show.start_audience(
            SPECTATOR_COUNT, [0, 1], (start_time, start_time + 4), window_times, options=options
        )
        sleep_until(start_time + 14)
        if not IS_CONTROL:
            show.send_signal("edge0", signal.SIGKILL)
        sleep_until(window_times[1] - 1)
        print(f"edge 1: /healthz {show.fetch_path(1, '/healthz')[:2]}")
        show.collect_audience(names)
        paths = show.directory.glob("histories/viewers/*.jsonl")
        reasons = Counter(find_final_reason(path, window_times[1]) for path in paths)
    viewing_count = reasons.pop(None, 0)
    wrong_count = reasons.total() - reasons["bandwidth"]
    return (
        not (wrong_count > 0 or viewing_count < SPECTATOR_COUNT / 2),
        "the reason bandwidth",
        (
            f"{viewing_count} spectators have a picture; {wrong_count} have another reason than "
            f"bandwidth: {dict(reasons)}"
        ),
    )


run_case(run_show, expected_failure="intermittent")
