#!/usr/bin/env python3
"""Prints a JSON summary of the output directories of run_machine.py. The exit code is 1 if a promise was violated.

`phases` has the waits of single spectators in ms, and `machines` the same for the last spectator of each machine.
`time_shares` divides each role's core time in each phase. `other` is the kernel's deferred work and every other
process, such as a virtual machine's network tunnel.
"""

import argparse
import json
import sys
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any

from machine_samples import CPU_STATES, Sample
from run_audience import Summary, summarize_histogram, summarize_shards

Machine = dict[str, Any]  # machine.json, with its `samples` and `shards`.

PHASE_S = 2  # The length of the switch and of the recovery, for time_shares.
MIN_LOSS_SILENCE_S = 3  # An edge that has sent nothing for this long at the window's end has failed.


def load_machine(directory: Path) -> Machine:
    machine: Machine = json.loads((directory / "machine.json").read_text())
    machine["samples"] = [json.loads(line) for line in (directory / "samples.jsonl").read_text().splitlines()]
    shards_path = directory / "shards.json"  # A failed machine has none.
    machine["shards"] = json.loads(shards_path.read_text()) if shards_path.exists() else []
    return machine


def summarize_values(values: Iterable[int]) -> Summary:
    return summarize_histogram(Counter(map(str, values)))


def find_loss_times(shards: Sequence[Summary], end_time_s: float) -> dict[str, float]:
    """Returns the time of the last message that any spectator got from each failed edge."""
    times_s: dict[str, float] = defaultdict(float)
    for shard in shards:
        for url, time_s in shard["last_message_s"].items():
            times_s[url] = max(times_s[url], time_s)
    return {url: time_s for url, time_s in times_s.items() if time_s < end_time_s - MIN_LOSS_SILENCE_S}


def list_waits(machine: Machine, loss_times_s: dict[str, float]) -> dict[str, list[Summary]]:
    waits: dict[str, list[Summary]] = {"join": [], "switch": [], "recovery": [], "other_gaps": []}
    for spectator in (spectator for shard in machine["shards"] for spectator in shard["spectators"]):
        owner = {"host": machine["host"], "spectator": spectator["index"]}
        for name in {"join", "switch"} & set(spectator):
            waits[name].append(spectator[name] | owner)
        for gap in spectator.get("gaps", []):
            is_recovery = abs(gap["start_s"] - loss_times_s.get(gap["previous_edge"], -1e9)) < 1
            waits["recovery" if is_recovery else "other_gaps"].append(gap | owner)
    return waits


def summarize_phase(waits_by_machine: Sequence[list[Summary]]) -> Summary:
    waits = sorted((wait for waits in waits_by_machine for wait in waits), key=lambda wait: wait["ms"])
    return {
        "spectators": summarize_values(wait["ms"] for wait in waits),
        "machines": summarize_values(max(wait["ms"] for wait in waits) for waits in waits_by_machine if waits),
        "slowest": waits[-3:],
    }


def compute_time_shares(machines: Sequence[Machine], start_s: float, end_s: float) -> Summary:
    def compute_differences(samples: Sequence[Sample]) -> Counter[str]:
        first, last = (min(samples, key=lambda sample: abs(sample["time_s"] - time_s)) for time_s in (start_s, end_s))
        return Counter({name: last[name] - first[name] for name in first.keys() & last.keys()})

    def divide_time(seconds: Counter[str]) -> dict[str, float]:
        total_s = sum(seconds[state] for state in CPU_STATES)
        shares = {name: seconds[name] / total_s for name in ("own_user", "own_system", "disk", "stolen", "idle")}
        return {name: round(share, 3) for name, share in (shares | {"other": 1 - sum(shares.values())}).items()}

    differences = [
        compute_differences(machine["samples"]) for machine in machines if machine["samples"][-1]["time_s"] >= end_s
    ]
    totals: Counter[str] = sum(differences, Counter())
    return divide_time(totals) | {
        "least_idle": min(divide_time(seconds)["idle"] for seconds in differences),
        "retransmitted_share": round(totals["Tcp:RetransSegs"] / max(1, totals["Tcp:OutSegs"]), 4),
        "udp_overflow_count": totals["Udp:RcvbufErrors"],
    }


def summarize_machines(machines: Sequence[Machine]) -> Summary:
    times, shards = machines[0]["times"], [shard for machine in machines for shard in machine["shards"]]
    loss_times_s = find_loss_times(shards, times["window_end"])
    waits = [list_waits(machine, loss_times_s) for machine in machines]
    event_times_s = {"switch": times.get("switch"), "recovery": min(loss_times_s.values(), default=None)}
    spans_s = {
        "join": (times["burst_start"], times["burst_end"]),
        "steady": (times["window_start"], (2 * times["window_start"] + times["window_end"]) / 3),
    } | {name: (time_s, time_s + PHASE_S) for name, time_s in event_times_s.items() if time_s}
    machines_by_role = defaultdict(list)
    for machine in machines:
        machines_by_role["+".join(sorted({name.rstrip("0123456789") for name in machine["roles"]}))].append(machine)
    studio_latencies: dict[str, Counter[str]] = defaultdict(Counter)
    for shard in shards:
        for studio, counts in shard["studio_latency_ms"].items():
            studio_latencies[studio].update(counts)
    return summarize_shards(argparse.Namespace(**machines[0]["workload"]), shards) | {
        "loss_times_s": loss_times_s,
        "phases": {name: summarize_phase([entry[name] for entry in waits]) for name in waits[0]},
        "studio_latency_ms": {name: summarize_histogram(counts) for name, counts in sorted(studio_latencies.items())},
        "time_shares": {
            phase: {role: compute_time_shares(members, *span_s) for role, members in machines_by_role.items()}
            for phase, span_s in spans_s.items()
        },
    }


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directories", type=Path, nargs="+")
    summary = summarize_machines([load_machine(directory) for directory in parser.parse_args().directories])
    print(json.dumps(summary))
    return 1 if any(summary["violations"].values()) else 0


if __name__ == "__main__":
    sys.exit(main())
