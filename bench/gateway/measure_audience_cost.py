#!/usr/bin/env python3
"""Simulates a scenario without and with an audience below edges, and prints what the studios lose.

With --origin relay, both runs have the relay site, so that its help to the studios is not credited to the audience.
"""

import argparse
import copy
import json
import random
import statistics
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

Json = dict[str, Any]

RELAY_NAME = "hub"
EDGE_SITE_DELAYS_MS = {"edge-near": 10, "edge-far": 45}
EDGES_PER_SITE = 2
SERVER_MBPS = 10_000
# Each studio's link to the relay site takes as long as that to the first studio, plus this.
RELAY_EXTRA_DELAY_MS = 5
RELAY_LINK_MBPS = 400
MEAN_VIEW_DURATION_S = 10


def add_relay_site(scenario: Json) -> None:
    first_name = scenario["sites"][0]["name"]
    delays_ms = {first_name: 0}
    for link in scenario["links"]:
        if first_name in link["sites"]:
            delays_ms.update({name: link["delay_ms"] for name in link["sites"] if name != first_name})
    scenario["sites"].append(
        {"name": RELAY_NAME, "uplink_mbps": SERVER_MBPS, "downlink_mbps": SERVER_MBPS, "camera_count": 0}
    )
    for name, delay_ms in delays_ms.items():
        scenario["links"].append(
            {
                "sites": [name, RELAY_NAME],
                "mbps": RELAY_LINK_MBPS,
                "delay_ms": delay_ms + RELAY_EXTRA_DELAY_MS,
                "loss_percent": 0.02,
            }
        )


def draw_rankings(studios: list[Json], duration_s: float, generator: random.Random) -> list[Json]:
    """Each view has three neighbouring cameras of one studio. Studios and directions follow Zipf's law."""
    rankings: list[Json] = []
    time_s = 0.0
    while time_s < duration_s:
        studio = generator.choices(studios, [1 / (index + 1) for index in range(len(studios))])[0]
        camera_count = studio["camera_count"]
        center = generator.choices(range(camera_count), [1 / (index + 1) for index in range(camera_count)])[0]
        indexes = dict.fromkeys((center + offset) % camera_count for offset in (0, 1, -1))
        streams = [f"{studio['name']}/{index}" for index in indexes]
        rankings.append({"time_s": round(time_s, 3), "streams": streams, "layer_limits": dict.fromkeys(streams[1:], 1)})
        time_s += 1 + generator.expovariate(1 / (MEAN_VIEW_DURATION_S - 1))
    return rankings


def add_audience(scenario: Json, origin_name: str, spectator_count: int, last_hop_mbps: float) -> None:
    studios = [site for site in scenario["sites"] if site["camera_count"] > 0]
    near_name, far_name = EDGE_SITE_DELAYS_MS
    scenario["links"].append(
        {"sites": [near_name, far_name], "mbps": SERVER_MBPS, "delay_ms": 40, "loss_percent": 0.02}
    )
    for name, delay_ms in EDGE_SITE_DELAYS_MS.items():
        scenario["sites"].append(
            {
                "name": name,
                "role": "edge",
                "gateway_count": EDGES_PER_SITE,
                "uplink_mbps": SERVER_MBPS,
                "downlink_mbps": SERVER_MBPS,
                "camera_count": 0,
            }
        )
        scenario["links"].append(
            {"sites": [origin_name, name], "mbps": SERVER_MBPS, "delay_ms": delay_ms, "loss_percent": 0.02}
        )
    generator = random.Random(scenario["seed"])
    for index in range(spectator_count):
        site_name, fallback_name = (near_name, far_name) if index % 2 == 0 else (far_name, near_name)
        scenario["viewers"].append(
            {
                "name": f"spectator-{index}",
                "site": site_name,
                "fallback_sites": [fallback_name],
                "last_hop": {"mbps": last_hop_mbps, "delay_ms": generator.randint(5, 25)},
                "rankings": draw_rankings(studios, scenario["duration_s"], generator),
            }
        )


def simulate_scenario(program: Path, scenario: Json, directory: Path) -> Json:
    directory.mkdir(parents=True, exist_ok=True)
    path = directory / "input.json"
    path.write_text(json.dumps(scenario))
    command = [str(program), "simulate", str(path), "--output-directory", str(directory / "run"), "--json"]
    report: Json = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout)
    return report


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--program", type=Path, default=Path("build/viewcast"))
    parser.add_argument("--origin", choices=["relay", "studio"], default="relay", help="studio is the first site")
    parser.add_argument("--spectators", type=int, default=1000)
    parser.add_argument("--last-hop-mbps", type=float, default=50)
    parser.add_argument("--rate-scale", type=float, default=1)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("--jobs", type=int, default=2)
    parser.add_argument("--output-directory", type=Path, help="keeps the scenarios and the runs")
    arguments = parser.parse_args()

    scenarios: dict[str, Json] = {}
    for seed in arguments.seeds:
        scenario = json.loads(arguments.scenario.read_text()) | {"seed": seed, "rate_scale": arguments.rate_scale}
        if arguments.origin == "relay":
            add_relay_site(scenario)
        scenarios[f"{seed}-without"] = copy.deepcopy(scenario)
        origin_name = RELAY_NAME if arguments.origin == "relay" else scenario["sites"][0]["name"]
        add_audience(scenario, origin_name, arguments.spectators, arguments.last_hop_mbps)
        scenarios[f"{seed}-with"] = scenario
    with tempfile.TemporaryDirectory() as temporary_directory, ThreadPoolExecutor(arguments.jobs) as pool:
        directory = arguments.output_directory or Path(temporary_directory)
        runs = {
            name: pool.submit(simulate_scenario, arguments.program, scenario, directory / name)
            for name, scenario in scenarios.items()
        }
        reports = {name: run.result() for name, run in runs.items()}

    losses = []
    for seed in arguments.seeds:
        baseline, report = reports[f"{seed}-without"], reports[f"{seed}-with"]
        losses.append(100 * (baseline["view_quality"] - report["view_quality"]))
        audience = report["audience"]
        print(
            f"seed {seed}: studios {baseline['view_quality']:.4f} -> {report['view_quality']:.4f}; "
            f"audience quality {audience['view_quality']:.3f}, coverage {audience['view_coverage']:.3f}; "
            f"violations {report['violations']}"
        )
    print(f"the studios lose {statistics.mean(losses):.2f} points on average, and at most {max(losses):.2f}")


if __name__ == "__main__":
    main()
