#!/usr/bin/env python3
"""Counts the frames that graceful stops cost in the simulator, beside the same time windows without any stop.

Four sites with full uplinks restart their gateways in turn. A layer of a stream counts at a viewer only if it missed no
frame in the window before the stop.
"""

import argparse
import json
import random
import subprocess
import tempfile
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import combinations
from pathlib import Path
from typing import Any

Record = dict[str, Any]

SITES = "abcd"
WINDOW_US = 1_500_000
INTER_CODING = {"keyframe_interval": 30, "keyframe_size_ratio": 3}
STREAM_KINDS: dict[str, Record] = {
    "whole": {},
    "inter-coded": INTER_CODING,
    "layered": {"layers": [{"mbps": 0.5, "utility": 0.25}, {"mbps": 3.5, "utility": 1} | INTER_CODING]},
}


def make_scenario(stream_kind: str, seed: int) -> Record:
    generator = random.Random(seed)
    streams = [f"{site}/{index}" for site in SITES for index in range(3)]
    site_settings = {"downlink_mbps": 100, "gateway_count": 2, "camera_count": 3}
    stop = {"type": "stop_gateway", "restart_after_s": 1}
    return {
        "name": "stops",
        "seed": seed,
        "duration_s": 38,
        "warmup_s": 5,
        "stream": {"fps": 15, "mbps": 4} | STREAM_KINDS[stream_kind],
        "sites": [
            site_settings | {"name": site, "uplink_mbps": generator.uniform(16, 32), "stage": [8 * index, 0, 0]}
            for index, site in enumerate(SITES)
        ],
        "links": [
            {"sites": pair, "mbps": 100, "delay_ms": generator.uniform(20, 140)} for pair in combinations(SITES, 2)
        ],
        "viewers": [
            {"name": f"v{index}", "site": site, "rankings": [{"time_s": 0, "streams": generator.sample(streams, 6)}]}
            for index, site in enumerate(2 * SITES)
        ],
        "events": [
            stop
            | {"time_s": 12 + 3.2 * index + generator.random() / 10, "site": SITES[index // 2], "gateway": index % 2}
            for index in range(8)
        ],
    }


def read_events(path: Path, kind: str) -> list[Record]:
    return [event for event in map(json.loads, path.read_text().splitlines()) if event["event"] == kind]


def count_losses(run_directory: Path, stop_times_us: list[float], layer_count: int | None) -> list[int]:
    tracks: dict[tuple[str, int], list[tuple[int, str]]] = defaultdict(list)
    for path in run_directory.glob("cameras/*.jsonl"):
        for frame in read_events(path, "frame"):
            for index, layer in enumerate([frame, *frame.get("upper_layers", [])][:layer_count]):
                tracks[frame["stream"], index].append((frame["capture_us"], layer["digest"]))
    loss_counts = [0] * len(stop_times_us)
    for path in run_directory.glob("viewers/*.jsonl"):
        frames = [frame for instant in read_events(path, "instant") for frame in instant["frames"]]
        digests = {digest for frame in frames for digest in [frame["digest"], *frame.get("upper_digests", [])]}
        for captures in tracks.values():
            missed_times_us = [time_us for time_us, digest in captures if digest not in digests]
            for index, stop_time_us in enumerate(stop_times_us):
                offsets_us = [time_us + 300_000 - stop_time_us for time_us in missed_times_us]  # Of the deadlines.
                if not any(-WINDOW_US <= offset_us < 0 for offset_us in offsets_us):
                    loss_counts[index] += sum(0 <= offset_us < WINDOW_US for offset_us in offsets_us)
    return loss_counts


def measure_losses(command: list[str], has_stops: bool, layer_count: int | None, scenario: Record) -> list[int]:
    with tempfile.TemporaryDirectory() as directory:
        path, run_directory = Path(directory, "scenario.json"), Path(directory, "run")
        path.write_text(json.dumps(scenario if has_stops else scenario | {"events": []}))
        result = subprocess.run([*command, path, "--output-directory", run_directory], check=False, capture_output=True)
        if result.returncode != 0:
            print(f"seed {scenario['seed']} failed:", (result.stdout + result.stderr).decode()[-300:])
        return count_losses(run_directory, [event["time_s"] * 1e6 for event in scenario["events"]], layer_count)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to viewcast simulate.")
    parser.add_argument("--executable", default="build/viewcast")
    parser.add_argument("--seed-count", type=int, default=6)
    parser.add_argument("--layer-count", type=int, help="count only this many of the lowest layers")
    parser.add_argument("--stream-kinds", nargs="+", choices=STREAM_KINDS, default=list(STREAM_KINDS))
    arguments, simulator_options = parser.parse_known_args()
    command = [arguments.executable, "simulate", "--threads", "1", *simulator_options]
    with ThreadPoolExecutor(6) as executor:
        for stream_kind in arguments.stream_kinds:
            scenarios = [make_scenario(stream_kind, seed + 1) for seed in range(arguments.seed_count)]
            for has_stops in (True, False):
                runs = list(executor.map(partial(measure_losses, command, has_stops, arguments.layer_count), scenarios))
                counts = [count for run in runs for count in run]
                print(
                    f"{stream_kind}, {'stops' if has_stops else 'no stops'}: {sum(counts)} frames lost, "
                    f"{counts.count(0)} of {len(counts)} windows without a loss; by seed {[sum(run) for run in runs]}"
                )


if __name__ == "__main__":
    main()
