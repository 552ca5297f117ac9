"""The entry point of a case, and its processes. run_cases.py provides the namespaces and an empty working directory."""

import os
import shutil
import signal
import subprocess
import sys
import threading
import time
import traceback
from pathlib import Path

from harness.outcome import Outcome, select_outcome

HARNESS_DIRECTORY = Path(__file__).resolve().parent
SOURCE_DIRECTORY = HARNESS_DIRECTORY.parents[2]
BUILD_DIRECTORY = Path(os.environ.get("VIEWCAST_BUILD_DIRECTORY") or sys.exit("start a case with run_cases.py NAME"))
VIEWCAST = str(BUILD_DIRECTORY / "viewcast")
IS_CONTROL = os.environ["VIEWCAST_IS_CONTROL"] == "1"
TIMEOUT_S = 150


class MissingDependencyError(Exception):
    """The machine lacks a program, a kernel feature or an optional build, so the case is skipped."""


def require_programs(*names):
    for name in names:
        if not shutil.which(name):
            raise MissingDependencyError(f"needs the program {name}")


def require_feature(description, *probe_command):
    require_programs(probe_command[0])
    if run_command(*probe_command, check=False).returncode != 0:
        raise MissingDependencyError(f"needs {description}")


def require_condition(condition, message):
    """A false precondition is a harness error, and never the expected failure."""
    if not condition:
        raise RuntimeError(message)


def wait_until(condition, timeout_s):
    """Returns the last result of `condition`."""
    end_time = time.monotonic() + timeout_s
    while not (result := condition()) and time.monotonic() < end_time:
        time.sleep(0.05)
    return result


def wait_for_precondition(condition, description, timeout_s=20):
    result = wait_until(condition, timeout_s)
    require_condition(result, f"timeout after {timeout_s} s waiting for {description}")
    return result


def run_command(*arguments, check=True, **options):
    result = subprocess.run(list(map(str, arguments)), capture_output=True, errors="replace", **options)
    require_condition(
        not check or result.returncode == 0,
        f"{arguments}: exit code {result.returncode}: {result.stderr or result.stdout}",
    )
    return result


def add_air_default(site_keys):
    """A site starts on the air unless `site_keys`, the text of its table, states `starts_off_air`."""
    return site_keys if "starts_off_air" in site_keys else f"starts_off_air = false\n{site_keys}"


def run_viewcast(*arguments, **options):
    return run_command(VIEWCAST, *arguments, **options)


def start_process(arguments, log_path, **options):
    """A string as `arguments` is a shell command."""
    command = ["sh", "-c", arguments] if isinstance(arguments, str) else list(map(str, arguments))
    with open(log_path, "ab") as log:
        return subprocess.Popen(command, **{"stdout": log, "stderr": log, **options})


def start_thread(function, *arguments):
    threading.Thread(target=function, args=arguments, daemon=True).start()


def compile_shim(name):
    """Returns the path of a library for LD_PRELOAD, built from this directory's NAME.c."""
    path = Path(f"{name}.so").absolute()
    run_command("cc", "-O2", "-shared", "-fPIC", "-o", path, HARNESS_DIRECTORY / f"{name}.c")
    return str(path)


def _raise_timeout(*_):
    raise RuntimeError(f"timeout after {TIMEOUT_S} s")


def _exit_process(outcome, summary):
    Path(os.environ["TMPDIR"], "summary").write_text(" ".join(summary.split()))
    sys.stdout.flush()
    os._exit(outcome)  # Threads of the case may still use their clients.


def run_case(check, expected_failure=None):
    """Calls `check`, which returns (is_correct, expected, actual), and exits with the outcome.

    `expected_failure` is "deterministic" for an open bug that shows in every run, "intermittent" for one whose case
    depends on real time, and None for a regression test.
    """
    if IS_CONTROL:
        expected_failure = None
    if expected_failure == "intermittent" and (reason := os.environ.get("VIEWCAST_INTERMITTENT_SKIP_REASON")):
        _exit_process(Outcome.SKIPPED, reason)
    signal.signal(signal.SIGALRM, _raise_timeout)
    signal.alarm(TIMEOUT_S)
    try:
        require_feature("CAP_NET_ADMIN in a user namespace", "ip", "link", "set", "lo", "up")
        result, expected, actual = check()
        is_correct, summary = bool(result), f"expected {expected}; got {actual}"
    except MissingDependencyError as error:
        _exit_process(Outcome.SKIPPED, str(error))
    except (AttributeError, NameError, RecursionError, TypeError) as error:
        traceback.print_exc()
        _exit_process(Outcome.FAILED, f"programming error: {error!r}")
    except Exception as error:
        traceback.print_exc()
        is_correct, summary = None, repr(error)
    outcome, prefix = select_outcome(is_correct, expected_failure)
    _exit_process(outcome, prefix + summary)
