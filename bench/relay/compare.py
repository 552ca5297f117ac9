#!/usr/bin/env python3
"""Runs the relay job on viewcast, Zenoh and NATS in turn, and prints the median and range of each as Markdown."""

import argparse
import json
import statistics
import subprocess
import sys
import tempfile
from collections import defaultdict
from pathlib import Path

CASES = [
    ("viewcast", "remote"),
    ("zenoh", "default"),
    ("viewcast", "remote-no-gro"),
    ("zenoh", "one-thread"),
    ("viewcast", "remote-unbatched"),
    ("nats", "one-thread"),
]
FAN_OUTS = [1, 4]

Result = dict[str, float]


def run_case(executable: Path, options: list[str]) -> Result:
    output = subprocess.run([executable, *options], check=True, stdout=subprocess.PIPE, text=True).stdout
    print(output, end="", file=sys.stderr)
    result: Result = json.loads(output)
    return result


def format_cells(results: list[Result]) -> str:
    scores = [result["gbit_per_cpu_s"] for result in results]
    latency_ms = statistics.median(result["latency_p50_us"] for result in results) / 1000
    delivered_share = min(result["delivered_share"] for result in results)
    return (
        f"{statistics.median(scores):.1f} ({min(scores):.1f}-{max(scores):.1f}) "
        f"| {latency_ms:.1f} | {delivered_share:.1%}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build_directory", type=Path)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--duration-s", default="2")
    arguments = parser.parse_args()

    results: dict[tuple[int, str, str], list[Result]] = defaultdict(list)
    with tempfile.TemporaryDirectory() as tls_directory:
        subprocess.run([Path(__file__).parents[1] / "create_tls_files.sh", tls_directory], check=True)
        options = ["--tls-directory", tls_directory, "--warmup-s", "1", "--duration-s", arguments.duration_s]
        for fan_out in FAN_OUTS * arguments.rounds:
            for system, variant in CASES:
                executable = arguments.build_directory.resolve() / f"relay_{system}"
                case_options = [*options, "--fan-out", str(fan_out), "--variant", variant]
                results[fan_out, system, variant].append(run_case(executable, case_options))

    print("| fan-out | relay | Gbit per CPU-second | median latency, ms | delivered |")
    print("| --- | --- | --- | --- | --- |")
    for (fan_out, system, variant), case_results in sorted(results.items()):
        print(f"| {fan_out} | {system}, {variant} | {format_cells(case_results)} |")


if __name__ == "__main__":
    main()
