#!/usr/bin/python3 -B
"""Runs the files of tests/regressions and tests/known_issues, and prints one line for each. See docs/testing.md."""

import argparse
import collections
import concurrent.futures
import os
import queue
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from harness.outcome import Outcome

RUNNER_DIRECTORY = Path(__file__).resolve().parent
TESTS_DIRECTORY = RUNNER_DIRECTORY.parent
SOURCE_DIRECTORY = TESTS_DIRECTORY.parent
# The end of a case's process namespace ends every process that the case started.
UNSHARE_COMMAND = ["unshare", "--map-root-user", "--net", "--pid", "--mount-proc", "--kill-child"]
TIMEOUT_S = 600
CORES_PER_LOAD_CASE = 4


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


def run_load_script(path, environment, free_core_sets):
    """Waits for a set of cores that no other load case uses. The case inherits the affinity of this thread."""
    cores, all_cores = free_core_sets.get(), os.sched_getaffinity(0)
    os.sched_setaffinity(0, cores)
    try:
        return run_script(path, environment)
    finally:
        os.sched_setaffinity(0, all_cores)
        free_core_sets.put(cores)


def select_schedule_outcome(rule, exit_code, output):
    """Only a violation of `rule` is expected, and never one of a safety rule."""
    if exit_code == 0:
        return Outcome.FAILED, "the schedule passes, so move it to tests/lab/fault_search/regressions"
    failure = re.search(r"^seed \d+: ([\w.]+): .* \[(liveness|false reason)\]$", output, re.MULTILINE)
    if exit_code == 1 and failure and failure[1] == rule:
        return Outcome.EXPECTED_FAILURE, failure[0]
    return Outcome.FAILED, f"{output}\nexpected a violation of {rule}"


def replay_schedule(path, build_directory):
    """`path` is named RULE_SEED.json."""
    exit_code, output = run_program([build_directory / "viewcast", "search-faults", "--replay", path])
    return select_schedule_outcome(path.stem.rpartition("_")[0], exit_code, output)


def main():
    cores = sorted(os.sched_getaffinity(0))
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("patterns", metavar="PATTERN", nargs="*", help="a name, or a glob such as 'privacy/*'")
    parser.add_argument("--build-directory", type=lambda text: Path(text).resolve(), default=SOURCE_DIRECTORY / "build")
    parser.add_argument("--control", action="store_true", help="omit the triggers, so that every case must pass")
    parser.add_argument("--jobs", type=int, default=max(1, len(cores) * 3 // 4))
    parser.add_argument("--skip-intermittent", action="store_true", help="skip the intermittent known issues")
    parser.add_argument("--verbose", action="store_true", help="print all output of each case")
    arguments = parser.parse_args()

    paths = sorted([*TESTS_DIRECTORY.glob("regressions/*/*.py"), *TESTS_DIRECTORY.glob("known_issues/*/*.py")])
    if not arguments.control:
        paths += sorted(TESTS_DIRECTORY.glob("known_issues/schedules/*.json"))
    selected_paths = {}
    for pattern in arguments.patterns or ["*"]:
        matches = [path for path in paths if path.with_suffix("").match(pattern)]
        if not matches:
            parser.error(f"no case matches {pattern!r}")
        selected_paths |= dict.fromkeys(matches)

    environment = os.environ | {
        "PATH": f"{os.environ['PATH']}:/usr/sbin:/sbin",
        "PYTHONPATH": f"{RUNNER_DIRECTORY}:{SOURCE_DIRECTORY}/bindings/python",
        "PYTHONDONTWRITEBYTECODE": "1",
        "LD_LIBRARY_PATH": str(arguments.build_directory),
        "VIEWCAST_BUILD_DIRECTORY": str(arguments.build_directory),
        "VIEWCAST_IS_CONTROL": str(int(arguments.control)),
    }
    if arguments.skip_intermittent:
        environment["VIEWCAST_INTERMITTENT_SKIP_REASON"] = "--skip-intermittent is set"

    free_core_sets = queue.Queue()
    for index in range(max(1, len(cores) // CORES_PER_LOAD_CASE)):
        free_core_sets.put(cores[index * CORES_PER_LOAD_CASE :][:CORES_PER_LOAD_CASE])

    def run_timed_case(path):
        start_time = time.monotonic()
        if path.suffix == ".json":
            result = replay_schedule(path, arguments.build_directory)
        elif path.parent.name == "load":
            result = run_load_script(path, environment, free_core_sets)
        else:
            result = run_script(path, environment)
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
