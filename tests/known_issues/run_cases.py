#!/usr/bin/python3 -B
"""Runs cases/*.py, replays schedules/*.json, and prints one line for each. See docs/testing.md."""

import argparse
import collections
import concurrent.futures
import fnmatch
import os
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from harness.outcome import Outcome

SUITE_DIRECTORY = Path(__file__).resolve().parent
SOURCE_DIRECTORY = SUITE_DIRECTORY.parents[1]
# The end of a case's process namespace ends every process that the case started.
UNSHARE_COMMAND = ["unshare", "--map-root-user", "--net", "--pid", "--mount-proc", "--kill-child"]
TIMEOUT_S = 600
MIN_CORE_COUNT = 16


def run_program(command, **options):
    """Returns the exit code, which is None after TIMEOUT_S, and the output."""
    options.update(stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    try:
        result = subprocess.run(command, timeout=TIMEOUT_S, errors="replace", **options)
    except subprocess.TimeoutExpired:
        return None, f"timeout after {TIMEOUT_S} s"
    return result.returncode, result.stdout.strip()


def run_script(path, environment):
    exit_code, output = run_program([*UNSHARE_COMMAND, "true"])
    if exit_code != 0:
        return Outcome.SKIPPED, f"needs user, network, mount and process namespaces: {output}"
    with tempfile.TemporaryDirectory(prefix="viewcast-case-", ignore_cleanup_errors=True) as directory:
        command = [*UNSHARE_COMMAND, "env", "--default-signal", f"TMPDIR={directory}", sys.executable, path]
        exit_code, output = run_program(command, cwd=directory, env=environment)
        if exit_code not in list(Outcome):
            return Outcome.FAILED, f"{output}\nthe case has no outcome: exit code {exit_code}"
        return Outcome(exit_code), f"{output}\n{Path(directory, 'summary').read_text()}".strip()


def select_schedule_outcome(rule, exit_code, output):
    """Any change of behaviour can make a schedule miss its `rule`, or break a liveness rule instead, but no other."""
    if exit_code == 0:
        return Outcome.SKIPPED, f"{rule} did not show"
    failure = re.search(r"^seed \d+: ([\w.]+): .* \[(liveness|false reason)\]$", output, re.MULTILINE)
    if exit_code != 1 or not failure:
        return Outcome.FAILED, output
    if failure[1] == rule:
        return Outcome.EXPECTED_FAILURE, failure[0]
    return Outcome.SKIPPED if failure[2] == "liveness" else Outcome.FAILED, f"{rule} did not show: {failure[0]}"


def replay_schedule(path, build_directory):
    """`path` is named RULE_SEED.json."""
    exit_code, output = run_program([build_directory / "viewcast", "search-faults", "--replay", path])
    return select_schedule_outcome(path.stem.rpartition("_")[0], exit_code, output)


def main():
    core_count = len(os.sched_getaffinity(0))
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("patterns", metavar="PATTERN", nargs="*", help="a name, or a glob such as 'cases/track_*'")
    parser.add_argument("--build-directory", type=lambda text: Path(text).resolve(), default=SOURCE_DIRECTORY / "build")
    parser.add_argument("--control", action="store_true", help="omit the triggers, so that every case must pass")
    parser.add_argument("--jobs", type=int, default=max(1, core_count * 3 // 4))
    parser.add_argument("--verbose", action="store_true", help="print all output of each case")
    arguments = parser.parse_args()

    paths = sorted(SUITE_DIRECTORY.glob("cases/*.py"))
    if not arguments.control:
        paths += sorted(SUITE_DIRECTORY.glob("schedules/*.json"))
    selected_paths = {}
    for pattern in arguments.patterns or ["*"]:
        matches = [path for path in paths if fnmatch.fnmatch(f"/{path.parent.name}/{path.stem}", f"*/{pattern}")]
        if not matches:
            parser.error(f"no case matches {pattern!r}")
        selected_paths |= dict.fromkeys(matches)

    environment = os.environ | {
        "PATH": f"{os.environ['PATH']}:/usr/sbin:/sbin",
        "PYTHONPATH": f"{SUITE_DIRECTORY}:{SOURCE_DIRECTORY}/bindings/python",
        "PYTHONDONTWRITEBYTECODE": "1",
        "LD_LIBRARY_PATH": str(arguments.build_directory),
        "VIEWCAST_BUILD_DIRECTORY": str(arguments.build_directory),
        "VIEWCAST_IS_CONTROL": str(int(arguments.control)),
    }
    if not arguments.patterns and core_count < MIN_CORE_COUNT:
        environment["VIEWCAST_INTERMITTENT_SKIP_REASON"] = f"needs {MIN_CORE_COUNT} cores, or a PATTERN that names it"

    def run_timed_case(path):
        start_time = time.monotonic()
        is_script = path.suffix == ".py"
        result = run_script(path, environment) if is_script else replay_schedule(path, arguments.build_directory)
        return path.stem, *result, time.monotonic() - start_time

    counts = collections.Counter()
    with concurrent.futures.ThreadPoolExecutor(arguments.jobs) as pool:
        for future in concurrent.futures.as_completed([pool.submit(run_timed_case, path) for path in selected_paths]):
            name, outcome, output, duration_s = future.result()
            details, _, summary = output.rpartition("\n")
            print(f"{outcome.name} {name} ({duration_s:.0f} s): {summary[:400]}", flush=True)
            if details and (arguments.verbose or outcome == Outcome.FAILED):
                print(details, flush=True)
            counts[outcome] += 1
    print(", ".join(f"{counts[outcome]} {outcome.name}" for outcome in Outcome))
    return int(counts[Outcome.FAILED] > 0)


if __name__ == "__main__":
    sys.exit(main())
