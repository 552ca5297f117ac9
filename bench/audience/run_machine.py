#!/usr/bin/env python3
"""Runs the show of run_audience.py on many machines. Every step takes the same show options, which @FILE can hold.

1. `prepare`, once, writes credentials and tickets to --show-directory. Copy it to every machine.
2. `run`, on every machine, plays the roles of --host. Faults and delays are the network's and the operator's.
3. summarize_machines.py reads the machines' output directories.
4. `finish-histories` makes run directories shard*/ of a machine's histories. Add every studio's cameras/ to each
   machine first, and give each studio's run directory studio*/ and each shard*/ to a checker.

The machines' wall clocks must agree within --clock-error-ms. The show uses UDP ports 7400 to 7607, and TCP ports 8500
to 8563.
"""

import argparse
import contextlib
import dataclasses
import json
import os
import resource
import shutil
import time
from pathlib import Path

from histories import Json, make_scenario, make_studio_viewers, write_run_directories
from machine_samples import parse_edge_sample, read_machine_sample
from run_audience import add_workload_arguments, make_show_plan, plan_times, read_summary, start_shard
from show import RELAY_NAMES, Processes, Show, ShowPlan, format_own_cores, sleep_until

FIRST_JOIN_TIME_S = 5
SAMPLE_PERIOD_S = 0.5


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter, fromfile_prefix_chars="@"
    )
    parser.convert_arg_line_to_args = str.split  # type: ignore[assignment]
    parser.add_argument("step", choices=["prepare", "run", "finish-histories"])
    add_workload_arguments(parser)
    parser.add_argument("--show-directory", type=Path, required=True)
    parser.add_argument("--relay-hosts", nargs=len(RELAY_NAMES), required=True)
    parser.add_argument("--studio-hosts", nargs="+", required=True, help="replaces --studio-count")
    parser.add_argument("--feeder-hosts", nargs="+", default=[], help="edges between the relays and all other edges")
    parser.add_argument("--edge-hosts", nargs="+", required=True, help="--edges-per-site in a row form a site")
    parser.add_argument(
        "--load-hosts",
        nargs="+",
        required=True,
        help="one for each process of spectators. Equal parts of the list have links to each edge site in turn",
    )
    parser.add_argument("--viewer-count", type=int, default=5, help="native viewers in each studio")
    parser.add_argument("--clock-error-ms", type=float, default=2)
    parser.add_argument("--host", help="run: this machine's name in the lists of hosts")
    parser.add_argument("--start-time", type=float, help="run: time 0 as Unix time, at least 5 s ahead")
    parser.add_argument("--output-directory", type=Path, help="run: gets logs and results; it must not exist")
    parser.add_argument("--history-directory", type=Path, help="gets the histories of this machine's clients")
    parser.add_argument("--lost-edges", type=int, nargs="+", default=[], help="finish-histories: indexes of edges")
    parser.add_argument("--loss-time-s", type=float, help="finish-histories: when they failed, since time 0")
    arguments = parser.parse_args()
    required_names: dict[str, list[str]] = {
        "prepare": [],
        "run": ["host", "start_time", "output_directory", "history_directory"],
        "finish-histories": ["history_directory", *(["loss_time_s"] if arguments.lost_edges else [])],
    }
    for name in required_names[arguments.step]:
        if getattr(arguments, name) is None:
            parser.error(f"{arguments.step} needs --{name.replace('_', '-')}")
    arguments.studio_count = len(arguments.studio_hosts)
    return arguments


def make_plan(arguments: argparse.Namespace) -> ShowPlan:
    cores = format_own_cores()
    return dataclasses.replace(
        make_show_plan(arguments, [cores] * len(arguments.edge_hosts), cores),
        hosts={
            f"{role}{index}": host
            for role in ("relay", "studio", "feeder", "edge", "load")
            for index, host in enumerate(getattr(arguments, f"{role}_hosts"))
        },
        feeder_count=len(arguments.feeder_hosts),
        viewer_count=arguments.viewer_count,
        clock_error_ms=arguments.clock_error_ms,
    )


def make_show_scenario(arguments: argparse.Namespace, plan: ShowPlan) -> Json:
    times = plan_times(arguments, FIRST_JOIN_TIME_S)
    loss = {"type": "kill_gateway", "time_s": arguments.loss_time_s}
    events = [
        loss | {"site": plan.format_edge_site_name(index), "gateway": index % plan.edges_per_site}
        for index in arguments.lost_edges
    ]
    return make_scenario(plan, times["window_start"], times["window_end"], events)


def prepare_show(arguments: argparse.Namespace, plan: ShowPlan) -> None:
    arguments.show_directory.mkdir()
    with Processes(arguments.show_directory.resolve()) as processes:
        show = Show(plan, arguments.build_directory.resolve(), processes)
        show.create_bundles()
        (processes.directory / "tickets.txt").write_text(show.create_tickets(arguments.spectator_count))


def start_studio(arguments: argparse.Namespace, show: Show, index: int) -> None:
    show.start_gateway(f"studio{index}")
    show.start_sources(index)
    scenario = make_show_scenario(arguments, show.plan)
    scenario["viewers"] = make_studio_viewers(show.plan, index, scenario["duration_s"])
    run_directory = arguments.history_directory.resolve() / f"studio{index}"
    run_directory.mkdir()
    (run_directory / "scenario.json").write_text(json.dumps(scenario))
    (run_directory / "cameras").symlink_to("../cameras")
    show.start_viewers(index, run_directory)


def record_samples(show: Show, edge_indexes: list[int], end_time_s: float) -> None:
    """Each sample is written at once, so that a machine that fails leaves its earlier ones."""
    process_ids = [process.pid for process in show.processes.processes.values()]
    with (show.processes.directory / "samples.jsonl").open("w", buffering=1) as samples:
        for index in range(round(end_time_s / SAMPLE_PERIOD_S) + 1):
            sleep_until(show.origin_time_s + index * SAMPLE_PERIOD_S)
            sample = {"time_s": time.monotonic() - show.origin_time_s} | read_machine_sample(process_ids)
            if edge_indexes and index % 2 == 0:
                with contextlib.suppress(OSError):  # A failed or overloaded edge is a result, not an error.
                    sample |= parse_edge_sample(show.fetch_text(edge_indexes[0], "/metrics"))
            samples.write(json.dumps(sample) + "\n")


def run_roles(arguments: argparse.Namespace, plan: ShowPlan, processes: Processes) -> None:
    def list_own_indexes(hosts: list[str]) -> list[int]:
        return [index for index, host in enumerate(hosts) if host == arguments.host]

    show = Show(plan, arguments.build_directory.resolve(), processes)
    show.origin_time_s = arguments.start_time - time.time() + time.monotonic()
    for index in list_own_indexes(arguments.relay_hosts):
        show.start_gateway(RELAY_NAMES[index])
    for index in list_own_indexes(arguments.studio_hosts):
        start_studio(arguments, show, index)
    for index in list_own_indexes(arguments.feeder_hosts):
        show.start_feeder(index)
    for index in list_own_indexes(arguments.edge_hosts):
        show.start_edge(index)
    times = plan_times(arguments, FIRST_JOIN_TIME_S)
    load_times = {name: show.origin_time_s + time_s for name, time_s in times.items()}
    shard_count, site_size = len(arguments.load_hosts), plan.edges_per_site
    shards = []
    for index in list_own_indexes(arguments.load_hosts):
        first_edge_index = index * len(show.edge_urls) // shard_count // site_size * site_size
        urls = show.edge_urls[first_edge_index : first_edge_index + site_size]
        shards.append(start_shard(arguments, show, load_times, (index, shard_count), plan.studio_cores, urls))
    result = {
        "host": arguments.host,
        "roles": [name for name, host in plan.hosts.items() if host == arguments.host],
        "core_count": len(os.sched_getaffinity(0)),
        "times": times,
        "workload": {name: getattr(arguments, name) for name in ("spectator_count", "window_s", "ranking_length")},
    }
    (processes.directory / "machine.json").write_text(json.dumps(result))
    record_samples(show, list_own_indexes(arguments.edge_hosts), times["window_end"])
    (processes.directory / "shards.json").write_text(json.dumps([read_summary(shard) for shard in shards]))
    sleep_until(load_times["window_end"] + 2)  # Other machines' clients still receive the last frames.


def main() -> None:
    arguments = parse_arguments()
    plan = make_plan(arguments)
    if arguments.step == "prepare":
        prepare_show(arguments, plan)
    elif arguments.step == "finish-histories":
        write_run_directories(arguments.history_directory, make_show_scenario(arguments, plan))
    else:
        file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))
        shutil.copytree(arguments.show_directory, arguments.output_directory)
        with Processes(arguments.output_directory.resolve()) as processes:
            run_roles(arguments, plan, processes)


if __name__ == "__main__":
    main()
