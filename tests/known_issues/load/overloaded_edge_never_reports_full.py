"""While an edge turns half of its audience away, /healthz times out or answers 200, and spectators read site_down.

docs/public-show.md: /healthz answers "200, or 503 with the reason while the edge is full". The test sends one request a
second, with a timeout of 5 s. If a tenth of the audience lacks a picture, most of them must get 503. The control sends
an audience that fits, and then most of them must get 200.
"""

import statistics
from collections import Counter

from harness.case import run_case
from harness.overloaded_edge import SPECTATOR_COUNT, run_overload


def run_show():
    result, probes = run_overload()
    counts = result["counts"]
    unserved_count = SPECTATOR_COUNT - counts["without_gap_over_500_ms"]
    expected_code = 503 if unserved_count > SPECTATOR_COUNT / 10 else 200
    codes = Counter(status_code for status_code, _ in probes)
    print(f"streams refused as site_down: {counts['stream_refused:site_down']}")
    return (
        not (codes[expected_code] < 0.75 * len(probes) or counts["without_gap_over_500_ms"] < 250),
        "a /healthz that states the load",
        (
            f"{unserved_count} of {SPECTATOR_COUNT} spectators lack a picture; /healthz gave 503 "
            f"{codes[503]} times, 200 "
            f"{codes[200]} times and no answer {codes[0]} times, after a median of "
            f"{statistics.median(time_s for _, time_s in probes):.1f} s (expected: {expected_code} in 75%)"
        ),
    )


run_case(run_show, expected_failure="intermittent")
