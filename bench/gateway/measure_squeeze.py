#!/usr/bin/env python3
"""Runs a large scenario on the testbed, and confines its gateways to too few cores for a while. Prints JSON.

The scenario is cut to --site-count sites with 4 cameras and 2 viewers each, and has no events. Run it on idle cores:
the gateways get the first of them, and every other process gets the rest.
"""

import argparse
import json
import os
import re
import subprocess
import tempfile
import time
from collections.abc import Collection, Iterable
from pathlib import Path
from typing import Any

Json = dict[str, Any]

CAMERA_COUNT = 4
VIEWERS_PER_SITE = 2
RATE_SCALE = 0.05
BASELINE_START_S = 7
SQUEEZE_START_S = 12
RECOVERY_S = 3


def cut_scenario(scenario: Json, site_count: int, duration_s: float) -> Json:
    """Maps the ranked streams of removed sites and cameras to the remaining ones by remainder."""
    site_indexes = {site["name"]: index for index, site in enumerate(scenario["sites"])}
    sites = [site | {"camera_count": CAMERA_COUNT, "gateway_count": 2} for site in scenario["sites"][:site_count]]
    names = [site["name"] for site in sites]

    def map_stream(stream: str) -> str:
        site, camera_index = stream.split("/")
        return f"{names[site_indexes[site] % site_count]}/{int(camera_index) % CAMERA_COUNT}"

    viewers = []
    for name in names:
        for viewer in [viewer for viewer in scenario["viewers"] if viewer["site"] == name][:VIEWERS_PER_SITE]:
            rankings = [
                {"time_s": ranking["time_s"], "streams": list(dict.fromkeys(map(map_stream, ranking["streams"])))}
                for ranking in viewer["rankings"]
                if ranking["time_s"] < duration_s
            ]
            viewers.append(viewer | {"rankings": rankings})
    links = [link for link in scenario["links"] if set(link["sites"]) <= set(names)]
    settings = {"duration_s": duration_s, "rate_scale": RATE_SCALE, "events": []}
    return scenario | settings | {"sites": sites, "links": links, "viewers": viewers}


def read_child_commands(process_id: int) -> dict[int, list[str]]:
    paths = Path(f"/proc/{process_id}/task").glob("*/children")
    child_ids = [int(word) for path in paths for word in path.read_text().split()]
    return {child_id: Path(f"/proc/{child_id}/cmdline").read_text().split("\0") for child_id in child_ids}


def wait_for_start_time(testbed: subprocess.Popen[bytes]) -> float:
    """Returns the scenario's time 0 on the monotonic clock."""
    while testbed.poll() is None:
        for command in read_child_commands(testbed.pid).values():
            if "--start-time-us" in command:
                return int(command[command.index("--start-time-us") + 1]) / 1e6
        time.sleep(0.1)
    raise RuntimeError(f"the testbed exited with {testbed.returncode}")


def set_cores(process_ids: Iterable[int], cores: Collection[int]) -> None:
    for process_id in process_ids:
        for thread in Path(f"/proc/{process_id}/task").iterdir():
            os.sched_setaffinity(int(thread.name), cores)


def measure_cores(process_ids: Collection[int], end_time_s: float) -> float:
    """Returns the cores that the processes use from now until end_time_s."""

    def read_cpu_s() -> float:
        paths = [path for process_id in process_ids for path in Path(f"/proc/{process_id}/task").glob("*/schedstat")]
        return sum(int(path.read_text().split()[0]) for path in paths) / 1e9

    start_time_s, start_cpu_s = time.monotonic(), read_cpu_s()
    time.sleep(end_time_s - start_time_s)
    return round((read_cpu_s() - start_cpu_s) / (time.monotonic() - start_time_s), 2)


def check_run(viewcast: Path, run_directory: Path, window_s: tuple[float, float] | None = None) -> Json:
    scenario_path = run_directory / "scenario.json"
    text = scenario_path.read_text()
    if window_s:
        scenario_path.write_text(json.dumps(json.loads(text) | {"warmup_s": window_s[0], "duration_s": window_s[1]}))
    result = subprocess.run([viewcast, "check", "--json", run_directory], capture_output=True, text=True, check=False)
    scenario_path.write_text(text)
    if not result.stdout:
        raise RuntimeError(f"viewcast check exited with {result.returncode}: {result.stderr}")
    scores: Json = json.loads(result.stdout)
    return scores


def score_window(viewcast: Path, run_directory: Path, start_s: float, end_s: float) -> Json:
    scores = check_run(viewcast, run_directory, (start_s, end_s))
    shares = {name: round(scores[f"view_{name}"], 3) for name in ("quality", "coverage")}
    return shares | {"refusals": scores["refusals_by_cause"]}


def count_takeovers(run_directory: Path) -> int:
    """Counts the claims of the active role in the gateways' logs."""
    return sum(len(re.findall(r"role: active", path.read_text())) for path in run_directory.glob("**/gateway*.log"))


def measure_squeeze(options: argparse.Namespace, directory: Path) -> Json:
    end_s = SQUEEZE_START_S + options.squeeze_s
    scenario = cut_scenario(json.loads(options.scenario.read_text()), options.site_count, end_s + RECOVERY_S + 2)
    (directory / "input.json").write_text(json.dumps(scenario | {"seed": options.seed}))
    run_directory = directory / "run"
    cores = sorted(os.sched_getaffinity(0))
    command = [options.viewcast, "testbed", directory / "input.json", "--output-directory", run_directory]
    with (
        (directory / "testbed.log").open("w") as log,
        subprocess.Popen(command, stdout=log, stderr=log) as testbed,
    ):
        start_time_s = wait_for_start_time(testbed)
        time.sleep(start_time_s + BASELINE_START_S - time.monotonic())
        commands = read_child_commands(testbed.pid)
        gateways = [process_id for process_id, words in commands.items() if "gateway" in words]
        others = [testbed.pid, *commands.keys() - gateways]
        needed_cores = measure_cores(gateways, start_time_s + SQUEEZE_START_S)
        earlier_takeover_count = count_takeovers(run_directory)
        set_cores(others, cores[options.core_count :])
        set_cores(gateways, cores[: options.core_count])
        squeezed_cores = measure_cores(gateways, start_time_s + end_s)
        set_cores([*gateways, *others], cores)
        time.sleep(1)
        takeover_count = count_takeovers(run_directory) - earlier_takeover_count
    return {
        "needed_cores": needed_cores,
        "squeezed_cores": squeezed_cores,
        "takeover_count": takeover_count,
        "before": score_window(options.viewcast, run_directory, BASELINE_START_S, SQUEEZE_START_S),
        "during": score_window(options.viewcast, run_directory, SQUEEZE_START_S, end_s),
        "after": score_window(options.viewcast, run_directory, end_s + RECOVERY_S, scenario["duration_s"]),
        "violations": check_run(options.viewcast, run_directory)["violations"],
        "emulator_lateness_ms": json.loads((run_directory / "testbed.json").read_text())["emulator"]["lateness_ms"],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path, help="with at least --site-count sites, and viewers with rankings")
    parser.add_argument("--viewcast", type=Path, default=Path("build/viewcast"))
    parser.add_argument("--site-count", type=int, default=32)
    parser.add_argument("--core-count", type=int, default=3, help="for all gateways together during the squeeze")
    parser.add_argument("--squeeze-s", type=float, default=5)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--output-directory", type=Path, help="a new directory; by default a temporary one")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as temporary_directory:
        if options.output_directory:
            options.output_directory.mkdir()
        print(json.dumps(measure_squeeze(options, options.output_directory or Path(temporary_directory))))


if __name__ == "__main__":
    main()
