"""The processes of a show: studios, two relay sites and edges, set up with `viewcast bundle`."""

import json
import os
import random
import re
import ssl
import subprocess
import time
import urllib.request
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Self

FRAMES_PER_SECOND = 15
FIRST_RELAY_PORT = 7400
RELAY_NAMES = ("relay0", "relay1")  # The edges' origins, in order of preference.
FIRST_STUDIO_PORT = 7410
FIRST_EDGE_PORT = 7500
FIRST_EDGE_HTTP_PORT = 8500
FIRST_FEEDER_PORT = 7600
FEEDER_SITE_NAME = "feeders"
PLACEHOLDER_ADDRESS = "127.0.0.1:8499"
PLACEHOLDER_DIRECTORY = "/SHOW_DIRECTORY"


@dataclass(frozen=True)
class ShowPlan:
    studio_count: int
    camera_count: int
    layer_mbps: Sequence[float]
    edge_cores: Sequence[str]  # One list of cores for each edge, as taskset takes it.
    studio_cores: str
    has_sound: bool
    max_viewers: int
    edges_per_site: int
    history_directory: Path | None
    hosts: Mapping[str, str] = field(default_factory=dict)  # By process name, such as edge0. The default is loopback.
    feeder_count: int = 0  # Edges that serve only the other edges, which then have no other parent.
    viewer_count: int = 0  # Native viewers in each studio.
    clock_error_ms: float = 0.1

    def format_address(self, name: str, port: int) -> str:
        return f"{self.hosts.get(name, '127.0.0.1')}:{port}"

    def format_edge_url(self, edge_index: int) -> str:
        return "https://" + self.format_address(f"edge{edge_index}", FIRST_EDGE_HTTP_PORT + edge_index)

    def list_viewer_names(self, studio_index: int) -> list[str]:
        return [f"studio{studio_index}-{index}" for index in range(self.viewer_count)]

    def format_edge_site_name(self, edge_index: int) -> str:
        return f"edges{edge_index // self.edges_per_site}"

    def format_edge_bundle_path(self, edge_index: int) -> str:
        return f"bundles/edges/{self.format_edge_site_name(edge_index)}-edge-{edge_index % self.edges_per_site}"


def read_cpu_seconds(process_id: int) -> float:
    """Includes the kernel's work in the process's system calls, which on loopback includes the delivery."""
    return sum(int(path.read_text().split()[0]) for path in Path(f"/proc/{process_id}/task").glob("*/schedstat")) / 1e9


def keep_parents(edge_file_text: str, site_names: Sequence[str]) -> str:
    """Removes the [[parents]] tables of all other sites."""
    pattern = rf'\[\[parents\]\]\nname = "(?!(?:{"|".join(site_names)})").*\naddresses = \[[^]]*\]\n'
    return re.sub(pattern, "", edge_file_text)


def sleep_until(time_s: float) -> None:
    time.sleep(max(0.0, time_s - time.monotonic()))


class Processes:
    """Starts processes in `directory`, with their logs there, and kills them at the end."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.processes: dict[str, subprocess.Popen[str]] = {}

    def __enter__(self) -> Self:
        if not (self.directory / "server.pem").exists():
            self.run_command(Path(__file__).resolve().parent.parent / "create_tls_files.sh", ".")
        return self

    def __exit__(self, *_exception: object) -> None:
        for process in self.processes.values():
            process.kill()
            process.wait()

    def run_command(self, *command: object) -> str:
        result = subprocess.run(
            list(map(str, command)), cwd=self.directory, capture_output=True, text=True, check=False
        )
        if result.returncode != 0:
            raise RuntimeError(f"{command[0]} failed: {result.stderr}")
        return result.stdout

    def start_process(self, name: str, cores: str, *command: object) -> subprocess.Popen[str]:
        with (self.directory / f"{name}.log").open("w") as log:
            self.processes[name] = subprocess.Popen(
                ["taskset", "-c", cores, *map(str, command)],
                cwd=self.directory,
                stdout=subprocess.PIPE,
                stderr=log,
                text=True,
            )
        return self.processes[name]


class Show:
    def __init__(self, plan: ShowPlan, build_directory: Path, processes: Processes) -> None:
        self.plan = plan
        self.build_directory = build_directory
        self.viewcast = build_directory / "viewcast"
        self.processes = processes
        self.origin_time_s = time.monotonic()  # Time 0 of the histories.
        self.edge_urls = [plan.format_edge_url(index) for index in range(len(plan.edge_cores))]

    def start_show(self) -> None:
        self.create_bundles()
        for name in [*RELAY_NAMES, *(f"studio{index}" for index in range(self.plan.studio_count))]:
            self.start_gateway(name)
        self.origin_time_s = time.monotonic()
        for index in range(self.plan.studio_count):
            self.start_sources(index)
        for index in range(len(self.edge_urls)):
            self.start_edge(index)
        for index in range(len(self.edge_urls)):
            self.wait_until_serving(index)

    def create_bundles(self) -> None:
        curve = ["-algorithm", "EC", "-pkeyopt", "ec_paramgen_curve:P-256"]
        self.processes.run_command("openssl", "genpkey", *curve, "-out", "shop.key")
        self.processes.run_command("openssl", "pkey", "-in", "shop.key", "-pubout", "-out", "shop.pub")
        (self.processes.directory / "space.toml").write_text(self.format_space_file())
        self.processes.run_command(self.viewcast, "bundle", "space.toml")

    def start_gateway(self, name: str) -> None:
        path = self.processes.directory / f"bundles/gateways/{name}-gateway-0/gateway.toml"
        # A bundle is made for the service's state directory, and for a machine of its own.
        path.write_text(path.read_text().replace("/var/lib/viewcast/", "").split("[http]")[0])
        self.processes.start_process(name, self.plan.studio_cores, self.viewcast, "gateway", path)

    def start_edge(self, index: int) -> None:
        path = self.processes.directory / self.plan.format_edge_bundle_path(index) / "edge.toml"
        # A site's edges have one http.listen, since each has a machine of its own.
        text = path.read_text().replace(PLACEHOLDER_ADDRESS, f"0.0.0.0:{FIRST_EDGE_HTTP_PORT + index}")
        text = text.replace(PLACEHOLDER_DIRECTORY, str(self.processes.directory))
        path.write_text(keep_parents(text, [FEEDER_SITE_NAME]) if self.plan.feeder_count else text)
        self.processes.start_process(f"edge{index}", self.plan.edge_cores[index], self.viewcast, "edge", path)

    def start_feeder(self, index: int) -> None:
        path = self.processes.directory / f"bundles/edges/{FEEDER_SITE_NAME}-edge-{index}/edge.toml"
        path.write_text(keep_parents(path.read_text(), [*RELAY_NAMES, FEEDER_SITE_NAME]))
        self.processes.start_process(f"feeder{index}", self.plan.studio_cores, self.viewcast, "edge", path)

    def format_space_file(self) -> str:
        plan = self.plan

        def format_site(name: str, port: int) -> str:
            return f"""
                [[sites]]
                name = "{name}"
                gateways = ["{plan.format_address(name, port)}"]
                public_addresses = ["{plan.format_address(name, port)}"]
                uplink_mbps = 2000
                downlink_mbps = 2000
                starts_off_air = false
                """

        def format_edge_site(name: str, addresses: Sequence[str]) -> str:
            return f"""
                [[edge_sites]]
                name = "{name}"
                edges = {json.dumps(addresses)}
                uplink_mbps = 200000
                """

        text = f"""
            time = {{ wall_clock_error_ms = {plan.clock_error_ms} }}
            audience = {{ origins = {json.dumps(RELAY_NAMES)}, show = "bench", ticket_keys = ["shop.pub"] }}
            """
        for index, name in enumerate(RELAY_NAMES):
            text += format_site(name, FIRST_RELAY_PORT + index)
        for index in range(plan.studio_count):
            text += format_site(f"studio{index}", FIRST_STUDIO_PORT + index)
            text += f'camera_count = {plan.camera_count}\ntracks = ["music"]\n'
            text += f"viewers = {json.dumps(plan.list_viewer_names(index))}\n"
        if plan.feeder_count:
            indexes = range(plan.feeder_count)
            addresses = [plan.format_address(f"feeder{index}", FIRST_FEEDER_PORT + index) for index in indexes]
            text += format_edge_site(FEEDER_SITE_NAME, addresses)
        for first_index in range(0, len(self.edge_urls), plan.edges_per_site):
            urls = self.edge_urls[first_index : first_index + plan.edges_per_site]
            indexes = range(first_index, first_index + len(urls))
            addresses = [plan.format_address(f"edge{index}", FIRST_EDGE_PORT + index) for index in indexes]
            text += format_edge_site(plan.format_edge_site_name(first_index), addresses)
            text += f"""
                urls = {json.dumps(urls)}
                max_viewers = {plan.max_viewers}
                [edge_sites.http]
                listen = "{PLACEHOLDER_ADDRESS}"
                tls_certificate = "{PLACEHOLDER_DIRECTORY}/server.pem"
                tls_key = "{PLACEHOLDER_DIRECTORY}/server.key"
                """
        return text

    def start_viewers(self, studio_index: int, run_directory: Path) -> None:
        """The viewers play their parts in the scenario.json of run_directory, and write their histories there."""
        (run_directory / "viewers").mkdir(exist_ok=True)
        for name in self.plan.list_viewer_names(studio_index):
            self.processes.start_process(
                name,
                self.plan.studio_cores,
                *[self.build_directory / "viewcast-lab", "viewer", "--scenario", run_directory / "scenario.json"],
                *["--gateway", f"127.0.0.1:{FIRST_STUDIO_PORT + studio_index}"],
                *["--credential", f"bundles/clients/studio{studio_index}/viewer-{name}/credential.pem"],
                *["--history", run_directory / f"viewers/{name}.jsonl"],
                *["--start-time-us", round(self.origin_time_s * 1e6)],
            )

    def start_sources(self, index: int) -> None:
        gateway = ["--gateway", f"127.0.0.1:{FIRST_STUDIO_PORT + index}"]
        clients = f"bundles/clients/studio{index}"
        history_options: list[object] = []
        if self.plan.history_directory:
            (self.plan.history_directory / "cameras").mkdir(parents=True, exist_ok=True)
            history_options = ["--history-directory", self.plan.history_directory / "cameras"]
        self.processes.start_process(
            f"cameras{index}",
            self.plan.studio_cores,
            *[self.build_directory / "audience_source", *gateway, "--studio-index", index],
            *[*history_options, "--origin-us", round(self.origin_time_s * 1e6)],
            *["--layer-sizes", *(round(mbps * 1e6 / 8 / FRAMES_PER_SECOND) for mbps in self.plan.layer_mbps)],
            *[
                "--credentials",
                *(f"{clients}/camera-{camera}/credential.pem" for camera in range(self.plan.camera_count)),
            ],
        )
        if self.plan.has_sound and index == 0:
            samples = random.Random(0).randbytes(96_000) * 300  # Five minutes of mono noise.
            (self.processes.directory / "samples").write_bytes(samples)
            self.processes.start_process(
                "sound",
                self.plan.studio_cores,
                *[self.viewcast, "audio", "send", *gateway, "--input", "samples", "--channels", 1],
                *["--credential", f"{clients}/track-music/credential.pem"],
            )

    def create_tickets(self, count: int) -> str:
        """Returns one line with an id and a link for each ticket."""
        options = ["--show", "bench", "--url", self.edge_urls[0], "--expires", "1h", "--count", count]
        return self.processes.run_command(self.viewcast, "ticket", "shop.key", *options)

    def fetch_text(self, edge_index: int, path: str) -> str:
        directory = self.processes.directory
        token = (directory / self.plan.format_edge_bundle_path(edge_index) / "token").read_text().strip()
        headers = {"Authorization": f"Bearer {token}", "Host": self.edge_urls[edge_index].removeprefix("https://")}
        request = urllib.request.Request(
            f"https://127.0.0.1:{FIRST_EDGE_HTTP_PORT + edge_index}{path}", headers=headers
        )
        context = ssl.create_default_context(cafile=directory / "authority.pem")
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
        )
        with opener.open(request, timeout=5) as response:
            return str(response.read().decode())

    def read_metric(self, edge_index: int, name: str) -> list[float]:
        metrics = self.fetch_text(edge_index, "/metrics")
        return [float(value) for value in re.findall(rf"^viewcast_edge_{name}(?:{{.*}})? (\S+)", metrics, re.MULTILINE)]

    def wait_until_serving(self, edge_index: int) -> None:
        end_time = time.monotonic() + 30
        while True:
            try:
                self.fetch_text(edge_index, "/healthz")
                return
            except OSError as error:
                if time.monotonic() > end_time:
                    log = (self.processes.directory / f"edge{edge_index}.log").read_text()
                    raise RuntimeError(f"edge {edge_index} does not serve:\n{log}") from error
                time.sleep(0.1)


def list_cores(cores: str) -> list[int]:
    ranges = [[int(core) for core in part.split("-")] for part in cores.split(",")]
    return [core for bounds in ranges for core in range(bounds[0], bounds[-1] + 1)]


def format_own_cores() -> str:
    return ",".join(map(str, sorted(os.sched_getaffinity(0))))
