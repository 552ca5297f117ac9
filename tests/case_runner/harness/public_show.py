"""Runs studios, relay sites, edges and spectators as processes, on the cores of the case."""

import http.client
import json
import os
import re
import resource
import ssl
import subprocess
import time
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path

from harness.case import (
    BUILD_DIRECTORY,
    VIEWCAST,
    MissingDependencyError,
    run_command,
    run_viewcast,
    wait_for_precondition,
)
from harness.ticket_edge import create_edge_keys

CORES = sorted(os.sched_getaffinity(0))
FRAMES_PER_SECOND = 15
FIRST_RELAY_PORT = 7400
FIRST_STUDIO_PORT = 7410
FIRST_EDGE_PORT = 7500
FIRST_EDGE_HTTP_PORT = 8500


@dataclass
class EdgePlan:
    """One edge site with one edge. `cores` defaults to all cores."""

    cores: list[int] | None = None
    uplink_mbps: float = 100000
    max_viewers: int = 5000
    thread_count: int | None = 1


@dataclass
class ShowPlan:
    edges: list[EdgePlan]
    studio_count: int = 2
    camera_count: int = 4
    relay_count: int = 1
    origins: list[str] | None = None  # The default is every relay site.
    layer_mbps: list[float] = field(default_factory=lambda: [0.15, 0.6])
    studio_cores: list[int] | None = None
    studio_uplink_mbps: float = 2000
    deadline_ms: int = 600
    has_camera_poses: bool = False  # Without poses, a studio has `camera_count`, as in docs/deployment.md.


def sleep_until(time_s):
    time.sleep(max(0.0, time_s - time.monotonic()))


def format_cores(cores):
    return ",".join(map(str, cores or CORES))


class Show:
    def __init__(self, plan):
        self.plan = plan
        self.directory = Path.cwd()
        self.processes = {}
        self.edge_urls = [f"https://127.0.0.1:{FIRST_EDGE_HTTP_PORT + index}" for index in range(len(plan.edges))]
        self.audience_count = 0

    def __enter__(self):
        if len(CORES) < 4:
            raise MissingDependencyError(f"needs 4 cores, and the affinity mask has {len(CORES)}")
        run_command("ip", "link", "set", "lo", "mtu", 1500)
        file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))
        self.write_bundles()
        return self

    def __exit__(self, *_exception):
        for process in self.processes.values():
            process.kill()

    def start_process(self, name, cores, *command):
        with (self.directory / f"{name}.log").open("a") as log, (self.directory / f"{name}.out").open("w") as output:
            self.processes[name] = subprocess.Popen(
                ["taskset", "-c", format_cores(cores), *map(str, command)],
                cwd=self.directory,
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=log,
            )
        return self.processes[name]

    def read_log(self, name):
        return (self.directory / f"{name}.log").read_text()

    def write_bundles(self):
        plan = self.plan
        create_edge_keys()
        relay_names = [f"relay{index}" for index in range(plan.relay_count)]
        text = f"""
            time = {{ wall_clock_error_ms = 0.1 }}
            [audience]
            origins = {json.dumps(plan.origins or relay_names)}
            show = "test"
            ticket_keys = ["shop.pub"]
            deadline_ms = {plan.deadline_ms}
            """
        sites = [(name, FIRST_RELAY_PORT + index, 10000) for index, name in enumerate(relay_names)]
        sites += [(f"studio{i}", FIRST_STUDIO_PORT + i, plan.studio_uplink_mbps) for i in range(plan.studio_count)]
        for name, port, uplink_mbps in sites:
            text += f"""
                [[sites]]
                name = "{name}"
                gateways = ["127.0.0.1:{port}"]
                public_addresses = ["127.0.0.1:{port}"]
                uplink_mbps = {uplink_mbps}
                downlink_mbps = 10000
                starts_off_air = false
                """
            if name.startswith("studio"):
                text += 'tracks = ["music"]\nviewers = ["wall"]\n'
                text += "" if plan.has_camera_poses else f"camera_count = {plan.camera_count}\n"
                for index in range(plan.camera_count if plan.has_camera_poses else 0):
                    text += f"[[sites.cameras]]\nindex = {index}\nposition = [0, 1, 3]\norientation = [0, 0, 0, 1]\n"
        for index, edge in enumerate(plan.edges):
            text += f"""
                [[edge_sites]]
                name = "edges{index}"
                edges = ["127.0.0.1:{FIRST_EDGE_PORT + index}"]
                urls = ["{self.edge_urls[index]}"]
                uplink_mbps = {edge.uplink_mbps}
                max_viewers = {edge.max_viewers}
                viewers = ["native"]
                {f"threads = {edge.thread_count}" if edge.thread_count else ""}
                [edge_sites.http]
                listen = "{self.edge_urls[index].removeprefix("https://")}"
                tls_certificate = "{self.directory}/server.pem"
                tls_key = "{self.directory}/server.key"
                """
        (self.directory / "space.toml").write_text(text)
        run_command(VIEWCAST, "bundle", "space.toml")
        self.gateway_paths = {}
        for path in sorted(self.directory.glob("bundles/gateways/*/gateway.toml")):
            # A bundle names the service's state directory and HTTP port, and these processes share one machine.
            path.write_text(path.read_text().replace("/var/lib/viewcast/", "").split("[http]")[0])
            self.gateway_paths[path.parent.name.split("-")[0]] = path

    def start_gateway(self, name):
        return self.start_process(name, self.plan.studio_cores, VIEWCAST, "gateway", self.gateway_paths[name])

    def start_gateways(self):
        for name in self.gateway_paths:
            self.start_gateway(name)

    def start_cameras(self):
        for index in range(self.plan.studio_count):
            self.start_studio_cameras(index)

    def start_studio_cameras(self, index, layer_mbps=None):
        sizes = [round(mbps * 1e6 / 8 / FRAMES_PER_SECOND) for mbps in layer_mbps or self.plan.layer_mbps]
        paths = [f"bundles/clients/studio{index}/camera-{i}/credential.pem" for i in range(self.plan.camera_count)]
        self.start_process(
            f"cameras{index}",
            self.plan.studio_cores,
            *[BUILD_DIRECTORY / "audience_source", "--gateway", f"127.0.0.1:{FIRST_STUDIO_PORT + index}"],
            *["--studio-index", index, "--layer-sizes", *sizes, "--credentials", *paths],
        )

    def get_edge_directory(self, index):
        return self.directory / f"bundles/edges/edges{index}-edge-0"

    def start_edge(self, index, *command_prefix):
        path = self.get_edge_directory(index) / "edge.toml"
        cores = self.plan.edges[index].cores
        return self.start_process(f"edge{index}", cores, *command_prefix, VIEWCAST, "edge", path)

    def start_edges(self):
        for index in range(len(self.plan.edges)):
            self.start_edge(index)
        for index in range(len(self.plan.edges)):
            self.wait_until_serving(index)

    def start_all(self):
        self.start_gateways()
        self.start_cameras()
        self.start_edges()

    def wait_until_serving(self, index):
        wait_for_precondition(lambda: self.fetch_path(index, "/healthz")[0] == 200, f"edge {index} serves", 30)

    def fetch_path(self, index, path, token=None, timeout_s=5):
        """Returns the status code, the body and the Location header. The status code is 0 after a connection error."""
        connection = http.client.HTTPSConnection(
            "127.0.0.1",
            FIRST_EDGE_HTTP_PORT + index,
            timeout=timeout_s,
            context=ssl.create_default_context(cafile="server.pem"),
        )
        try:
            connection.request("GET", path, headers={"Authorization": f"Bearer {token}"} if token else {})
            response = connection.getresponse()
            return response.status, response.read().decode(errors="replace"), response.getheader("Location")
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error), None
        finally:
            connection.close()

    def read_metrics(self, index, timeout_s=5):
        """Returns each sample by its name and labels, without the prefix viewcast_edge_. It is empty after an error."""
        token = (self.get_edge_directory(index) / "token").read_text().strip()
        text = self.fetch_path(index, "/metrics", token, timeout_s)[1]
        return {name: float(value) for name, value in re.findall(r"^viewcast_edge_(.*) (\S+)$", text, re.MULTILINE)}

    def create_tickets(self, count):
        options = ["--show", "test", "--url", self.edge_urls[0], "--expires", "2h", "--count", count]
        return run_viewcast("ticket", "shop.key", *options).stdout

    def start_audience(self, count, edge_indexes, join_times, window_times, cores=None, ranking_length=4, options=()):
        """Starts `count` spectators whose links name the edges of `edge_indexes` in turn, one process for each core.

        They join between the two `join_times`, and count frames between the two `window_times`. Returns process names.
        """
        self.audience_count += 1
        prefix = f"audience{self.audience_count}"
        (self.directory / f"{prefix}.tickets").write_text(self.create_tickets(count))
        times = {
            "origin": 0,
            "start": join_times[0],
            "burst-start": join_times[0] + 0.3 * (join_times[1] - join_times[0]),
            "burst-end": join_times[1],
            "window-start": window_times[0],
            "window-end": window_times[1],
        }
        cores = cores or CORES[-1:]
        for shard_index, core in enumerate(cores):
            self.start_process(
                f"{prefix}-{shard_index}",
                [core],
                BUILD_DIRECTORY / "audience_load",
                *["--edge-urls", *(self.edge_urls[index] for index in edge_indexes)],
                *["--tickets", f"{prefix}.tickets", "--spectator-count", count, "--ranking-length", ranking_length],
                *["--shard-index", shard_index, "--shard-count", len(cores)],
                *["--studio-count", self.plan.studio_count],
                *["--camera-count", self.plan.camera_count, *options],
                *(f"--{name}-us={round(time_s * 1e6)}" for name, time_s in times.items()),
            )
        return [f"{prefix}-{shard_index}" for shard_index in range(len(cores))]

    def collect_audience(self, names):
        """Waits for the processes of start_audience, and returns the sums of their counters."""
        result = {key: Counter() for key in ("totals", "counts", "violations", "longest_gap_ms", "join_ms")}
        result["busy_share"] = result["longest_turn_ms"] = 0
        for name in names:
            if self.processes[name].wait() != 0:
                raise RuntimeError(
                    f"{name} exited with {self.processes[name].returncode}: {self.read_log(name)[-500:]}"
                )
            shard = json.loads((self.directory / f"{name}.out").read_text())
            for key, value in result.items():
                result[key] = value + Counter(shard[key]) if isinstance(value, Counter) else max(value, shard[key])
        return result
