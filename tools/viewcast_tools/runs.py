"""Runs scenarios with the viewcast executable, and reads the results from their output directories."""

import json
import subprocess
import sys
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from viewcast_tools.bound import compute_bound
from viewcast_tools.scenario import InputError, Json, load_scenario


@dataclass(frozen=True)
class Run:
    scenario_file: Path
    policy: str
    directory: Path


@dataclass(frozen=True)
class Result:
    scenario_name: str
    site_count: int
    policy: str
    bound: float
    scores: Json  # The output of `viewcast check --json`.
    # Of each site's busiest gateway. The simulator measures neither CPU time nor memory.
    control_kbps: list[float]
    cpu_cores: list[float]
    memory_mb: list[float]
    has_emulator_fallen_behind: bool


@dataclass(frozen=True)
class Runner:
    executable: Path
    host: str  # "simulate" or "testbed"
    job_count: int
    options: Sequence[str]
    reuses_runs: bool

    def execute_run(self, run: Run) -> None:
        if self.reuses_runs and any((run.directory / name).exists() for name in ("testbed.json", "gateways.json")):
            return
        print(f"{self.host} {run.scenario_file} --policy {run.policy}", file=sys.stderr)
        self.run_viewcast(
            self.host, run.scenario_file, "--output-directory", run.directory, "--policy", run.policy, *self.options
        )

    def run_viewcast(self, *arguments: str | Path) -> str:
        """Return the standard output. Exit code 1 with a report means a violation, which the results show."""
        process = subprocess.run([self.executable, *arguments], capture_output=True, text=True, check=False)
        if process.returncode not in (0, 1) or not process.stdout or "FAILURE" in process.stdout:
            raise InputError(f"viewcast {' '.join(map(str, arguments))} failed:\n{process.stderr}")
        return process.stdout

    def read_result(self, run: Run, bound: float) -> Result:
        scenario = load_scenario(run.directory / "scenario.json")
        gateways_by_site: dict[str, list[Json]] = {}
        has_fallen_behind = False
        if self.host == "testbed":
            report = json.loads((run.directory / "testbed.json").read_text())
            has_fallen_behind = report.get("emulator", {}).get("fell_behind", False)
            for name, gateway in report["gateways"].items():
                gateways_by_site.setdefault(name.partition("/")[0], []).append(gateway)
        else:
            for name, site in json.loads((run.directory / "gateways.json").read_text())["sites"].items():
                gateways_by_site[name] = [
                    {"control_kbps": gateway["uplink_bytes"]["control"] * 8e-3 / gateway["uptime_s"]}
                    for gateway in site["gateways"]
                    if gateway.get("uptime_s")
                ]

        def get_site_maxima(field: str) -> list[float]:
            samples = (
                [gateway[field] for gateway in gateways if field in gateway] for gateways in gateways_by_site.values()
            )
            return [max(values) for values in samples if values]

        return Result(
            scenario_name=scenario["name"],
            site_count=len(scenario["sites"]),
            policy=run.policy,
            bound=bound,
            scores=json.loads(self.run_viewcast("check", run.directory, "--json")),
            control_kbps=get_site_maxima("control_kbps"),
            cpu_cores=get_site_maxima("cpu_cores"),
            memory_mb=get_site_maxima("peak_memory_mb"),
            has_emulator_fallen_behind=has_fallen_behind,
        )

    def measure_runs(self, runs: Sequence[Run]) -> list[Result]:
        """Testbed runs go one at a time, and before any other work, because they need idle cores."""
        with ThreadPoolExecutor(1 if self.host == "testbed" else self.job_count) as threads:
            list(threads.map(self.execute_run, runs))
        scenarios = {run.scenario_file: run.directory / "scenario.json" for run in runs}
        with ProcessPoolExecutor(self.job_count) as processes:
            bounds = dict(
                zip(scenarios, processes.map(compute_bound, map(load_scenario, scenarios.values())), strict=True)
            )
            return list(processes.map(self.read_result, runs, [bounds[run.scenario_file] for run in runs]))
