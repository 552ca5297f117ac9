#!/usr/bin/env python3
"""Loads real edges, or nginx with Nchan, with browsers over TLS in a private network namespace. Prints a JSON summary.

30% of the spectators join first, and the others in a burst. A window of measurement follows, with the optional fault
or mass switch after its first third. The exit code is 1 if a promise was violated. docs/benchmarks.md has results.
"""

import argparse
import itertools
import json
import os
import resource
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from faults import FAULT_SIGNALS, FAULT_TARGETS, apply_fault
from health_probe import HealthProbe
from histories import make_scenario, write_run_directories
from show import (
    FIRST_EDGE_HTTP_PORT,
    FRAMES_PER_SECOND,
    Processes,
    Show,
    ShowPlan,
    format_own_cores,
    list_cores,
    read_cpu_seconds,
    sleep_until,
)

Summary = dict[str, Any]

HISTOGRAM_NAMES = ("latency_ms", "join_ms", "answer_ms", "longest_gap_ms")
NCHAN_CONFIGURATION = """
load_module /usr/lib/nginx/modules/ngx_nchan_module.so;
daemon off;
user root;  # Of the user namespace.
master_process off;
pid nginx.pid;
events {{ worker_connections 19000; }}
http {{
  access_log off;
  client_body_buffer_size 1m;
  server {{
    listen 127.0.0.1:{port} ssl backlog=4096;
    ssl_certificate server.pem;
    ssl_certificate_key server.key;
    ssl_protocols TLSv1.3;
    nchan_channel_id show;
    nchan_message_buffer_length 8;
    location /publish {{ nchan_publisher websocket; }}
    location /subscribe {{ nchan_subscriber websocket; nchan_subscriber_first_message newest; }}
  }}
}}
"""


def add_workload_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--build-directory", type=Path, default=Path("build"))
    parser.add_argument("--spectator-count", type=int, default=500)
    parser.add_argument("--studio-count", type=int, default=4)
    parser.add_argument("--camera-count", type=int, default=6, help="of each studio")
    parser.add_argument("--ranking-length", type=int, default=4)
    parser.add_argument("--layer-mbps", type=float, nargs="+", default=[0.15, 0.6], help="of each stream")
    parser.add_argument("--max-viewers", type=int, default=19000, help="of each edge")
    parser.add_argument("--sound", action="store_true", help="every spectator also receives one Opus track")
    parser.add_argument("--burst-s", type=float, default=10)
    parser.add_argument("--window-s", type=float, default=12)
    parser.add_argument("--switch", action="store_true", help="75%% of the spectators change studio within 1 s")
    parser.add_argument("--edges-per-site", type=int, default=1)


def parse_arguments() -> argparse.Namespace:
    cores = format_own_cores()
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add_workload_arguments(parser)
    parser.add_argument("--server", choices=["viewcast", "nchan"], default="viewcast", help="nchan uses one core")
    parser.add_argument("--edge-cores", nargs="+", default=[cores], help="one list for each edge, such as 0-7 8-15")
    parser.add_argument("--studio-cores", default=cores, help="for the gateways, the cameras and Chromium")
    parser.add_argument("--load-cores", default=cores, help="for the spectators")
    parser.add_argument("--chromium", action="store_true", help="one more spectator is a real browser")
    parser.add_argument("--fault", choices=FAULT_SIGNALS)
    parser.add_argument("--fault-target", choices=FAULT_TARGETS, default="edge")
    parser.add_argument("--history-directory", type=Path, help="gets the clients' records as run directories shard*/")
    parser.add_argument("--profile", type=Path, help="the output of `perf record` for the first edge in the window")
    parser.add_argument("--output-directory", type=Path, help="keeps the logs; it must not exist")
    parser.add_argument("--in-namespace", action="store_true", help=argparse.SUPPRESS)
    return parser.parse_args()


def make_show_plan(arguments: argparse.Namespace, edge_cores: Sequence[str], studio_cores: str) -> ShowPlan:
    return ShowPlan(
        arguments.studio_count,
        arguments.camera_count,
        arguments.layer_mbps,
        edge_cores,
        studio_cores,
        arguments.sound,
        arguments.max_viewers,
        arguments.edges_per_site,
        arguments.history_directory and arguments.history_directory.resolve(),
    )


def plan_times(arguments: argparse.Namespace, start_time_s: float) -> dict[str, float]:
    """Returns the times of audience_load's options, in seconds on the clock of start_time_s."""
    times = {"start": start_time_s, "burst_start": start_time_s + arguments.burst_s / 2}
    times["burst_end"] = times["burst_start"] + arguments.burst_s
    times["window_start"] = times["burst_end"] + 2
    times["window_end"] = times["window_start"] + arguments.window_s
    return times | ({"switch": times["window_start"] + arguments.window_s / 3} if arguments.switch else {})


def format_time_options(**times_s: float) -> list[str]:
    return [f"--{name.replace('_', '-')}-us={round(time_s * 1e6)}" for name, time_s in times_s.items()]


def read_summary(process: subprocess.Popen[str]) -> Summary:
    output, _ = process.communicate()
    if process.returncode != 0:
        raise RuntimeError(f"{process.args!r} exited with {process.returncode}; --output-directory keeps its log")
    summary: Summary = json.loads(output)
    return summary


def summarize_histogram(counts: Counter[str]) -> Summary:
    """`counts` has the number of samples for each number of milliseconds."""
    values = sorted(map(int, counts))
    totals = list(itertools.accumulate(counts[str(value)] for value in values))
    shares = {"p50": 0.5, "p90": 0.9, "p95": 0.95, "p99": 0.99, "max": 1} if values else {}
    return {"count": counts.total()} | {
        name: next(value for value, total in zip(values, totals, strict=True) if total >= share * totals[-1])
        for name, share in shares.items()
    }


def summarize_shards(arguments: argparse.Namespace, shards: Sequence[Summary]) -> Summary:
    def sum_counts(name: str) -> Counter[str]:
        return sum((Counter(shard[name]) for shard in shards), Counter())

    totals = sum_counts("totals")
    spectator_seconds = arguments.spectator_count * arguments.window_s
    expected_frame_count = spectator_seconds * FRAMES_PER_SECOND * arguments.ranking_length
    return {
        "frame_share": round(totals["frames"] / expected_frame_count, 4),
        "whole_frame_share": round(totals["whole_frames"] / expected_frame_count, 4),
        "payload_bytes": totals["payload_bytes"],
        **{
            f"{name}_per_s": round(totals[name] / spectator_seconds, 2)
            for name in ("sound_messages", "received_messages", "sent_messages")
        },
        **{name: summarize_histogram(sum_counts(name)) for name in HISTOGRAM_NAMES if name in shards[0]},
        "counts": sum_counts("counts"),
        "violations": dict(sum_counts("violations")),
        "generator_busy_share": round(max(shard["busy_share"] for shard in shards), 2),
        "generator_longest_turn_ms": max(shard["longest_turn_ms"] for shard in shards),
    }


def summarize_fault(shards: Sequence[Summary], failed_urls: Sequence[str], fault_time_s: float) -> Summary:
    """Separates the spectators who lost their edge from the others. A refusal as full ends an unexplained gap."""
    histograms: dict[str, Counter[str]] = {"displaced_unexplained_gap_ms": Counter(), "others_gap_ms": Counter()}
    for spectator in (spectator for shard in shards for spectator in shard.get("spectators", [])):
        instant_times_s = spectator.get("last_instant_s", {})
        if any(instant_times_s.get(url, 0) > fault_time_s - 0.5 for url in failed_urls):
            histograms["displaced_unexplained_gap_ms"][str(spectator["longest_unexplained_gap_ms"])] += 1
        elif instant_times_s:
            histograms["others_gap_ms"][str(spectator["longest_gap_ms"])] += 1
    return {name: summarize_histogram(counts) for name, counts in histograms.items()}


def start_measurement(arguments: argparse.Namespace, processes: Processes, servers: Sequence[int]) -> float:
    if arguments.profile:
        command = ["perf", "record", "-o", arguments.profile.resolve(), "-p", servers[0], "sleep", arguments.window_s]
        processes.start_process("perf", arguments.studio_cores, *command)
    return sum(map(read_cpu_seconds, servers))


def add_efficiency(summary: Summary, cpu_seconds: float, window_s: float) -> None:
    gigabits = summary.pop("payload_bytes") * 8 / 1e9
    summary["gbit_per_s"] = round(gigabits / window_s, 2)
    summary["server_cores"] = round(cpu_seconds / window_s, 3)
    summary["gbit_per_cpu_s"] = round(gigabits / cpu_seconds, 2)


def run_nchan(arguments: argparse.Namespace, processes: Processes) -> Summary:
    (processes.directory / "nginx.conf").write_text(NCHAN_CONFIGURATION.format(port=FIRST_EDGE_HTTP_PORT))
    processes.run_command("mount", "-t", "tmpfs", "tmpfs", "/var/lib/nginx")  # Only in this mount namespace.
    command = ["/usr/sbin/nginx", "-p", processes.directory, "-c", "nginx.conf", "-e", "stderr"]
    nginx = processes.start_process("nginx", arguments.edge_cores[0], *command)
    time.sleep(1)
    window_start = time.monotonic() + arguments.burst_s
    window_end = window_start + arguments.window_s
    message_size = round(sum(arguments.layer_mbps) * arguments.ranking_length * 1e6 / 8 / FRAMES_PER_SECOND)
    load = processes.start_process(
        "load",
        arguments.load_cores,
        *[arguments.build_directory / "audience_peer_load", "--port", FIRST_EDGE_HTTP_PORT],
        *["--subscriber-count", arguments.spectator_count, "--message-size", message_size],
        *["--thread-count", len(list_cores(arguments.load_cores))],
        *format_time_options(window_start=window_start, window_end=window_end),
    )
    sleep_until(window_start)
    start_cpu_seconds = start_measurement(arguments, processes, [nginx.pid])
    sleep_until(window_end)
    cpu_seconds = read_cpu_seconds(nginx.pid) - start_cpu_seconds
    summary = read_summary(load)
    summary["latency_ms"] = summarize_histogram(Counter(summary["latency_ms"]))
    add_efficiency(summary, cpu_seconds, arguments.window_s)
    return summary


def start_shard(
    arguments: argparse.Namespace,
    show: Show,
    times: dict[str, float],
    shard: tuple[int, int],
    cores: str,
    link_urls: Sequence[str],
) -> subprocess.Popen[str]:
    """`shard` is the process's index and the number of all such processes. It reads tickets.txt."""
    index, count = shard
    history_directory = show.plan.history_directory
    return show.processes.start_process(
        f"load{index}",
        cores,
        *[show.build_directory / "audience_load", "--edge-urls", *link_urls, "--tickets", "tickets.txt"],
        *["--spectator-count", arguments.spectator_count, "--shard-index", index, "--shard-count", count],
        *["--studio-count", arguments.studio_count, "--camera-count", arguments.camera_count],
        *["--ranking-length", arguments.ranking_length, *(["--sound"] if arguments.sound else [])],
        *(["--history-directory", history_directory / f"shard{index}"] if history_directory else []),
        *format_time_options(origin=show.origin_time_s, **times),
    )


def start_spectators(
    arguments: argparse.Namespace, show: Show, tickets: str, times: dict[str, float]
) -> list[subprocess.Popen[str]]:
    processes = show.processes
    (processes.directory / "tickets.txt").write_text(tickets)
    cores = list_cores(arguments.load_cores)
    shards = [
        start_shard(arguments, show, times, (index, len(cores)), str(core), show.edge_urls)
        for index, core in enumerate(cores)
    ]
    if arguments.chromium:
        script = Path(__file__).resolve().with_name("watch_in_chromium.mjs")
        window = [times["window_start"], times["window_end"], arguments.ranking_length]
        link = tickets.split()[-1]
        processes.start_process("chromium", arguments.studio_cores, "node", script, link, *window)
    return shards


def summarize_edges(show: Show) -> Summary:
    indexes = range(len(show.edge_urls))
    try:
        return {
            "depths": [show.read_metric(index, "depth")[0] for index in indexes],
            "viewers": [sum(show.read_metric(index, "viewers")) for index in indexes],
            "busy_shares": [round(share, 2) for share in show.read_metric(0, "busy_ratio")],
        }
    except OSError as error:  # An edge that does not answer is a result of the run.
        return {"error": str(error)}


def run_viewcast(arguments: argparse.Namespace, processes: Processes) -> Summary:
    plan = make_show_plan(arguments, arguments.edge_cores, arguments.studio_cores)
    show = Show(plan, arguments.build_directory, processes)
    show.start_show()
    tickets = show.create_tickets(arguments.spectator_count + 1)
    times = plan_times(arguments, time.monotonic() + 3)  # The studios agree on their ticks meanwhile.
    event_time = times["window_start"] + arguments.window_s / 3
    shards = start_spectators(arguments, show, tickets, times)

    edges = [processes.processes[f"edge{index}"] for index in range(len(show.edge_urls))]
    with HealthProbe(show, len(edges) - 1) as probe:
        sleep_until(times["window_start"] - 0.5)
        edge_summary = summarize_edges(show)
        sleep_until(times["window_start"])
        start_cpu_seconds = start_measurement(arguments, processes, [edge.pid for edge in edges])
        events = []
        if arguments.fault:
            sleep_until(event_time)
            fault_time = {"time_s": time.monotonic() - show.origin_time_s}
            events = [event | fault_time for event in apply_fault(show, arguments.fault, arguments.fault_target)]
        sleep_until(times["window_end"])
        cpu_seconds = sum(read_cpu_seconds(edge.pid) for edge in edges) - start_cpu_seconds
    memory_mib = int(Path(f"/proc/{edges[0].pid}/statm").read_text().split()[1]) * resource.getpagesize() >> 20

    shard_summaries = [read_summary(shard) for shard in shards]
    summary = summarize_shards(arguments, shard_summaries)
    if events and arguments.fault_target != "origin":
        summary["fault"] = summarize_fault(shard_summaries, show.edge_urls[: len(events)], events[0]["time_s"])
    if plan.history_directory:
        warmup_s, duration_s = (times[name] - show.origin_time_s for name in ("window_start", "window_end"))
        write_run_directories(plan.history_directory, make_scenario(plan, warmup_s, duration_s, events))
    if not arguments.fault:  # The CPU time of a process that has ended is unknown.
        add_efficiency(summary, cpu_seconds, arguments.window_s)
    summary["edges"] = edge_summary | {"rss_mib": memory_mib}
    summary["last_edge_health"] = {"answers": probe.answer_counts, "ms": summarize_histogram(probe.delay_counts)}
    if arguments.chromium:
        summary["chromium"] = read_summary(processes.processes["chromium"])
        summary["violations"] |= {
            f"chromium_{name}": count for name, count in summary["chromium"].pop("violations").items()
        }
    return summary


def enter_namespace(is_in_namespace: bool) -> None:
    """Restarts the script with --in-namespace in a private network namespace, unless is_in_namespace."""
    if not is_in_namespace:
        user_options = ["--map-root-user"] if os.geteuid() != 0 else []  # In a user namespace, perf omits the kernel.
        os.execvp(
            "unshare", ["unshare", *user_options, "--net", "--mount", sys.executable, *sys.argv, "--in-namespace"]
        )
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500", "up"], check=True)
    file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))


def main() -> int:
    arguments = parse_arguments()
    enter_namespace(arguments.in_namespace)
    arguments.build_directory = arguments.build_directory.resolve()
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = (arguments.output_directory or Path(temporary_directory) / "run").resolve()
        directory.mkdir()
        with Processes(directory) as processes:
            summary = (run_nchan if arguments.server == "nchan" else run_viewcast)(arguments, processes)
    print(json.dumps(summary | {"machine_load": round(os.getloadavg()[0], 1)}))
    return 1 if any(summary["violations"].values()) else 0


if __name__ == "__main__":
    sys.exit(main())
