"""One real gateway on loopback with its space and credentials, for tests and benchmarks of clients."""

import contextlib
import re
import subprocess
import tempfile
import time
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any, TypeVar

# Only a failure waits this long.
TIMEOUT_S = 90
Result = TypeVar("Result")


def wait_until(get_result: Callable[[], Result | None], describe_failure: Callable[[], str]) -> Result:
    end_time_s = time.monotonic() + TIMEOUT_S
    while not (result := get_result()):
        if time.monotonic() > end_time_s:
            raise TimeoutError(describe_failure())
        time.sleep(0.02)
    return result


class LoggedProcess:
    """A child process whose standard output and error go to `log_path`, unless `options` redirect the output."""

    def __init__(self, arguments: list[str | Path], log_path: Path, **options: Any) -> None:
        self.log_path = log_path
        with log_path.open("wb") as log:
            options.setdefault("stdout", log)
            self.process = subprocess.Popen(arguments, stderr=log, **options)

    def read_log(self) -> str:
        return self.log_path.read_text(errors="replace")

    def wait_for_log(self, pattern: str) -> re.Match[str]:
        return wait_until(lambda: re.search(pattern, self.read_log()), lambda: f"no {pattern!r} in:\n{self.read_log()}")

    def stop_process(self) -> None:
        with self.process:
            self.process.kill()


class LocalSite(contextlib.ExitStack):
    """The site `studio`, with the cameras studio/0 and studio/1 on the +Z axis facing the stage, and a viewer."""

    def __init__(
        self,
        executable: Path,
        frames_per_second: float = 30,
        deadline_ms: int = 300,
        environment: Mapping[str, str] | None = None,
        extra_configuration: str = "",
        site_configuration: str = "",
        starts_off_air: bool = False,
    ) -> None:
        super().__init__()
        self.executable = executable
        self.environment = environment
        self.directory = Path(self.enter_context(tempfile.TemporaryDirectory(prefix="viewcast-")))
        self._process_count = 0
        try:
            self.run_command("init", "space")
            self.run_command("credential", "issue", "space", "site", "studio", "--cameras", "2")
            self.run_command("credential", "issue", "space", "viewer", "studio/lobby")
            (self.directory / "gateway.toml").write_text(
                '[gateway]\nlisten = "127.0.0.1:0"\ncredential = "space/credentials/studio/gateway-0.pem"\n'
                'revocations = "space/revocations.crl"\n'
                '[site]\nname = "studio"\nuplink_mbps = 100\ndownlink_mbps = 100\n'
                f"starts_off_air = {str(starts_off_air).lower()}\n{site_configuration}"
                f"[space]\nframes_per_second = {frames_per_second}\ndeadline_ms = {deadline_ms}\n"
                '[time]\nsource = "none"\n'
                "[[cameras]]\nindex = 0\nposition = [0.0, 1.5, 2.5]\norientation = [0.0, 0.0, 0.0, 1.0]\n"
                "[[cameras]]\nindex = 1\nposition = [0.0, 0.5, 2.0]\norientation = [0.0, 0.0, 0.0, 1.0]\n"
                + extra_configuration
            )
            self.gateway = self.start_process([executable, "gateway", "gateway.toml"])
            self.address = self.gateway.wait_for_log(r"listens on (\S+)\n")[1]
        except BaseException:
            self.close()
            raise

    def get_credential(self, name: str) -> Path:
        return self.directory / "space/credentials/studio" / f"{name}.pem"

    def run_command(self, *arguments: str) -> None:
        subprocess.run([self.executable, *arguments], cwd=self.directory, check=True, stdout=subprocess.DEVNULL)

    def start_process(self, arguments: list[str | Path], **options: Any) -> LoggedProcess:
        """The process is killed when the site closes."""
        self._process_count += 1
        log_path = self.directory / f"process-{self._process_count}.log"
        process = LoggedProcess(arguments, log_path, cwd=self.directory, env=self.environment, **options)
        self.callback(process.stop_process)
        return process

    def start_client(self, command: str, credential: str, *arguments: str | Path, **options: Any) -> LoggedProcess:
        connection: list[str | Path] = ["--gateway", self.address, "--credential", self.get_credential(credential)]
        return self.start_process([self.executable, command, *connection, *arguments], **options)
