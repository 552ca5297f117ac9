#!/usr/bin/env python3
"""Lets browsers join the gateways of one site at once, over TLS in a private network namespace. Prints a JSON summary.

answer_ms runs from a browser's first attempt to its first instant, or to its first refusal with the cause cpu_full.
"""

import argparse
import json
import re
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

from run_audience import (
    Summary,
    enter_namespace,
    read_summary,
    start_shard,
    summarize_histogram,
    summarize_shards,
)
from show import FIRST_STUDIO_PORT, Processes, Show, ShowPlan, format_own_cores, list_cores

FIRST_GATEWAY_PORT = 7400
FIRST_HTTP_PORT = 8400
PLACEHOLDER_ADDRESS = "127.0.0.1:8399"
CAMERA_COUNT = 10
LAYER_MBPS = (0.15, 0.6)


def parse_arguments() -> argparse.Namespace:
    cores = format_own_cores()
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--build-directory", type=Path, default=Path("build"))
    parser.add_argument("--spectator-count", type=int, default=750)
    parser.add_argument("--gateway-cores", nargs="+", default=[cores] * 2, help="one list for each gateway of the site")
    parser.add_argument("--studio-cores", default=cores, help="for the studio's gateway and cameras")
    parser.add_argument("--load-cores", default=cores, help="for the browsers")
    parser.add_argument("--ranking-length", type=int, default=4)
    parser.add_argument("--warmup-s", type=float, default=5, help="from the join to the window")
    parser.add_argument("--window-s", type=float, default=10)
    parser.add_argument("--in-namespace", action="store_true", help=argparse.SUPPRESS)
    parser.set_defaults(studio_count=1, camera_count=CAMERA_COUNT, sound=False)  # For start_shard.
    return parser.parse_args()


def format_space_file(directory: Path, urls: list[str]) -> str:
    addresses = json.dumps([f"127.0.0.1:{FIRST_GATEWAY_PORT + index}" for index in range(len(urls))])
    return f"""
        time = {{ wall_clock_error_ms = 0.1 }}
        [[sites]]
        name = "studio0"
        gateways = ["127.0.0.1:{FIRST_STUDIO_PORT}"]
        public_addresses = ["127.0.0.1:{FIRST_STUDIO_PORT}"]
        uplink_mbps = 1000
        downlink_mbps = 1000
        starts_off_air = false
        camera_count = {CAMERA_COUNT}
        [[sites]]
        name = "relay"
        gateways = {addresses}
        public_addresses = {addresses}
        uplink_mbps = 10000
        downlink_mbps = 1000
        local_networks = ["192.0.2.0/24"]
        serves_browsers = true
        [sites.http]
        listen = "{PLACEHOLDER_ADDRESS}"
        site_urls = {json.dumps(urls)}
        tls_certificate = "{directory}/server.pem"
        tls_key = "{directory}/server.key"
        """


def start_sites(arguments: argparse.Namespace, processes: Processes, urls: list[str]) -> Show:
    directory, viewcast = processes.directory, arguments.build_directory / "viewcast"
    (directory / "space.toml").write_text(format_space_file(directory, urls))
    processes.run_command(viewcast, "bundle", "space.toml")
    members = [
        ("studio0", 0, arguments.studio_cores),
        *(("relay", *pair) for pair in enumerate(arguments.gateway_cores)),
    ]
    for site, index, cores in members:
        path = directory / f"bundles/gateways/{site}-gateway-{index}/gateway.toml"
        # A bundle is made for the service's state directory, and for a machine of its own.
        text = path.read_text().replace("/var/lib/viewcast/", "")
        path.write_text(text.replace(PLACEHOLDER_ADDRESS, urls[index].removeprefix("https://")))
        processes.start_process(f"{site}{index}", cores, viewcast, "gateway", path)
        time.sleep(0.5)  # Gateway 0 becomes the active one.
    plan = ShowPlan(1, CAMERA_COUNT, LAYER_MBPS, [], arguments.studio_cores, False, 0, 1, None)
    show = Show(plan, arguments.build_directory, processes)
    show.start_sources(0)
    return show


def measure_burst(arguments: argparse.Namespace, processes: Processes) -> Summary:
    urls = [f"https://127.0.0.1:{FIRST_HTTP_PORT + index}" for index in range(len(arguments.gateway_cores))]
    show = start_sites(arguments, processes, urls)
    token = (processes.directory / "space/credentials/relay/token").read_text().strip()
    (processes.directory / "tickets.txt").write_text(f"token={token}\n" * arguments.spectator_count)
    join_time = time.monotonic() + 3
    times = dict.fromkeys(("start", "burst_start", "burst_end"), join_time)
    times["window_start"] = join_time + arguments.warmup_s
    times["window_end"] = times["window_start"] + arguments.window_s
    cores = list_cores(arguments.load_cores)
    loads = [
        start_shard(arguments, show, times, (index, len(cores)), str(core), urls) for index, core in enumerate(cores)
    ]
    shards = [read_summary(load) for load in loads]
    logs = "".join(path.read_text() for path in processes.directory.glob("relay*.log"))
    return summarize_shards(arguments, shards) | {
        "answer_ms": summarize_histogram(sum((Counter(shard["answer_ms"]) for shard in shards), Counter())),
        "takeover_count": len(re.findall("role: active", logs)) - 1,
    }


def main() -> int:
    arguments = parse_arguments()
    enter_namespace(arguments.in_namespace)
    arguments.build_directory = arguments.build_directory.resolve()
    with tempfile.TemporaryDirectory() as directory, Processes(Path(directory)) as processes:
        summary = measure_burst(arguments, processes)
    print(json.dumps(summary))
    return 1 if any(summary["violations"].values()) else 0


if __name__ == "__main__":
    sys.exit(main())
