"""Three studios of two real gateways each behind the testbed's link emulator, for tests and benchmarks of clients."""

import contextlib
import json
import os
import re
import signal
import subprocess
import tempfile
import tomllib
from collections.abc import Mapping
from pathlib import Path
from typing import Any

from viewcast_tools.local_site import LoggedProcess, wait_until

SITE_NAMES = ("nyc", "lon", "syd")
DELAYS_MS = {("nyc", "lon"): 35, ("nyc", "syd"): 100, ("lon", "syd"): 140}


def make_scenario(deadline_ms: int, clock_error_ms: float | None, seed: int, loss_percent: float) -> dict[str, Any]:
    site = {"camera_count": 1, "uplink_mbps": 100, "downlink_mbps": 100, "wall_clock_error_ms": clock_error_ms}
    link = {"mbps": 100, "jitter_ms": 2, "loss_percent": loss_percent}
    return {
        "name": "three studios",
        "seed": seed,
        "duration_s": 3600,
        "deadline_ms": deadline_ms,
        "stream": {"fps": 15, "mbps": 0.5},
        "sites": [{"name": name, "stage": [4 * index, 0, 0], **site} for index, name in enumerate(SITE_NAMES)],
        "links": [{"sites": sites, "delay_ms": delay_ms, **link} for sites, delay_ms in DELAYS_MS.items()],
        "viewers": [{"name": "wall", "site": "nyc", "rankings": [{"time_s": 0, "streams": ["lon/0"]}]}],
    }


class EmulatedSpace(contextlib.ExitStack):
    """Each site has the viewer `lobby` and the tracks `music`, `cues` and `recorder`. `page_url` is at `lon`."""

    def __init__(
        self,
        executable: Path,
        deadline_ms: int,
        clock_error_ms: float | None = 2,
        seed: int = 1,
        loss_percent: float = 0,
    ) -> None:
        super().__init__()
        self.executable = executable
        self.directory = Path(self.enter_context(tempfile.TemporaryDirectory(prefix="viewcast-")))
        self._process_count = 0
        try:
            self._issue_credentials()
            scenario = make_scenario(deadline_ms, clock_error_ms, seed, loss_percent)
            (self.directory / "scenario.json").write_text(json.dumps(scenario))
            options = ["--output-directory", "run", "--authority", "space/authority.pem", "--web", "lon"]
            self._testbed = self.start_process([executable, "testbed", "scenario.json", *options])
            self.callback(self._testbed.process.wait)
            self.callback(self._testbed.process.terminate)
            self.page_url = self._testbed.wait_for_log(r"Viewer: +(\S+)")[1]
            # The first line of progress follows time 0. A gateway's exit before then would end the run.
            self._testbed.wait_for_log(r"\d s of 3600")
        except BaseException:
            self.close()
            raise

    def _issue_credentials(self) -> None:
        viewers = [f"{site}/lobby" for site in SITE_NAMES]
        tracks = [f"{site}/{name}" for site in SITE_NAMES for name in ("music", "cues", "recorder")]
        issue = ["credential", "issue", "space"]
        for arguments in (["init", "space"], [*issue, "viewer", *viewers], [*issue, "track", *tracks]):
            subprocess.run([self.executable, *arguments], cwd=self.directory, check=True, stdout=subprocess.DEVNULL)

    def get_credential(self, site: str, name: str) -> Path:
        return self.directory / "space/credentials" / site / f"{name}.pem"

    def list_gateway_options(self, site: str) -> list[str]:
        paths = sorted((self.directory / "run/deployment").glob(f"gateway-{site}-?.toml"))
        return [f"--gateway={tomllib.loads(path.read_text())['gateway']['listen']}" for path in paths]

    def start_process(
        self, arguments: list[str | Path], environment: Mapping[str, str] | None = None, **options: Any
    ) -> LoggedProcess:
        """The process is killed when the space closes."""
        self._process_count += 1
        log_path = self.directory / f"process-{self._process_count}.log"
        process = LoggedProcess(
            arguments, log_path, cwd=self.directory, env={**os.environ, **(environment or {})}, **options
        )
        self.callback(process.stop_process)
        return process

    def start_client(
        self, site: str, command: str, credential: str, *arguments: str | Path, **options: Any
    ) -> LoggedProcess:
        connection = [*self.list_gateway_options(site), f"--credential={self.get_credential(site, credential)}"]
        return self.start_process([self.executable, *command.split(), *connection, *arguments], **options)

    def kill_active_gateway(self, site: str) -> None:
        """Waits until the site has an active gateway and a standby. The killed one does not restart."""
        logs = [self.directory / f"run/logs/gateway-{site}-{index}.log" for index in (0, 1)]

        def find_active_name() -> str | None:
            roles = {log.stem: re.findall(r"role: (\w+)", log.read_text())[-1:] for log in logs if log.exists()}
            if sorted(roles.values()) != [["active"], ["standby"]]:
                return None
            return next(name for name, role in roles.items() if role == ["active"])

        name = wait_until(find_active_name, lambda: f"{site} has no active gateway with a standby")
        testbed_id = self._testbed.process.pid
        for child_id in Path(f"/proc/{testbed_id}/task/{testbed_id}/children").read_text().split():
            try:
                command_line = Path(f"/proc/{child_id}/cmdline").read_text()
            except (FileNotFoundError, ProcessLookupError):
                continue  # The testbed has just reaped a gateway that an earlier call killed.
            if f"{name}.toml" in command_line:
                os.kill(int(child_id), signal.SIGKILL)
                return
        raise ProcessLookupError(name)
