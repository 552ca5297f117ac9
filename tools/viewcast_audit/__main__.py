"""Runs four sites under overload and faults, and checks what their clients recorded. Exits with 1 on a violation."""

import argparse
import collections
import dataclasses
import gc
import multiprocessing
import os
import sys
import time
from pathlib import Path

from .fault_checks import check_run
from .plan import FIRST_SLOT_US, SECOND_US, SITES, SLOT_US, Plan, draw_plan, list_fault_kinds
from .records import get_time_us, read_run
from .site_runner import run_site
from .space import Space

_STARTUP_US = 3 * SECOND_US
_PRINTED_VIOLATIONS_PER_CHECK = 12


def _parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="viewcast_audit", description=__doc__)
    parser.add_argument("--executable", type=Path, default=Path("build/viewcast"))
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration-s", type=int, help="the default applies each kind of fault once")
    parser.add_argument(
        "--workload",
        choices=("field", "basic"),
        default="field",
        help="with or without asymmetric routes, layers and rigs",
    )
    parser.add_argument("--no-time-source", action="store_true", help="also omits the checks that require streams")
    parser.add_argument("--uplink-scale", type=float, default=1, help="from 3, no uplink is overloaded")
    parser.add_argument("--rate-scale", type=float, default=1, help="multiplies the rates of streams and uplinks")
    parser.add_argument("--faults", nargs="+", metavar="KIND", help="the default is every kind of the workload")
    parser.add_argument("--base-port", type=int, default=17400)
    machines = parser.add_argument_group("separate machines")
    machines.add_argument("--hosts", nargs=len(SITES), metavar="IPV4", help=f"the addresses of {', '.join(SITES)}")
    machines.add_argument("--step", choices=("prepare", "site", "check"))
    machines.add_argument("--site-index", type=int, choices=range(len(SITES)))
    machines.add_argument("--start-unix-s", type=float, help="when the views start; the same on every machine")
    machines.add_argument("--host-clock-error-ms", type=float, default=0, help="the bound of the machines' wall clocks")
    options = parser.parse_args()
    if options.duration_s is not None and options.duration_s * SECOND_US < FIRST_SLOT_US + SLOT_US:
        parser.error(f"--duration-s {options.duration_s}: expected at least {(FIRST_SLOT_US + SLOT_US) // SECOND_US}")
    if not 0 < options.rate_scale <= 1:
        parser.error(f"--rate-scale {options.rate_scale}: expected a value above 0 and at most 1")
    known_kinds = sorted({kind for kind, _ in list_fault_kinds(options.workload == "field")})
    for kind in options.faults or ():
        if kind not in known_kinds:
            parser.error(f"--faults {kind}: expected one of {', '.join(known_kinds)}")
    if options.step in ("prepare", "site") and not options.hosts:
        parser.error(f"--step {options.step} needs --hosts")
    if options.step == "site" and (options.site_index is None or (options.start_unix_s or 0) < time.time() + 3):
        parser.error("--step site needs --site-index, and --start-unix-s at least 3 s in the future")
    if options.step in (None, "prepare") and (options.output_directory / "gateways").exists():
        parser.error(f"--output-directory {options.output_directory} already holds a run")
    return options


def _run_all_sites(space: Space, run_plan: Plan) -> None:
    start_time_us = get_time_us() + _STARTUP_US
    processes = [
        multiprocessing.Process(target=run_site, args=(space, run_plan, site, start_time_us, False)) for site in SITES
    ]
    for process in processes:
        process.start()
    for process in processes:
        process.join()


def _print_result(directory: Path, run_plan: Plan) -> bool:
    gc.disable()  # The records have no cycles, and scanning them takes much of the time.
    result = check_run(read_run(directory), run_plan)
    print("\n".join(result.summary))
    counts: collections.Counter[str] = collections.Counter()
    for violation in result.violations:
        # Packets alone prove few streams, so only the safety checks apply without a time source.
        if not run_plan.has_time_source and violation.check.startswith("liveness."):
            continue
        counts[violation.check] += 1
        if counts[violation.check] <= _PRINTED_VIOLATIONS_PER_CHECK:
            print(f"{violation.time_us / 1e6:8.3f}  {violation.check}  {violation.subject}: {violation.detail}")
    print(f"violations: {dict(counts) or 'none'}")
    return not counts


def main() -> int:
    options = _parse_options()
    is_field = options.workload == "field"
    run_plan = draw_plan(
        options.seed,
        options.duration_s,
        [
            (kind, has_storm)
            for kind, has_storm in list_fault_kinds(is_field)
            if not options.faults or kind in options.faults
        ],
        uplink_scale=options.uplink_scale,
        rate_scale=options.rate_scale,
        is_field=is_field,
    )
    run_plan = dataclasses.replace(run_plan, has_time_source=not options.no_time_source)
    # Loopback addresses derived from the process id keep concurrent runs apart.
    hosts = options.hosts or [f"127.{1 + os.getpid() % 250}.0.{index + 1}" for index in range(len(SITES))]
    space = Space(
        options.executable.resolve(),
        options.output_directory.resolve(),
        hosts,
        options.base_port,
        options.host_clock_error_ms,
    )
    if options.step in (None, "prepare"):
        space.create_files(run_plan)
    if options.step is None:
        _run_all_sites(space, run_plan)
    if options.step == "site":
        start_time_us = get_time_us() + int((options.start_unix_s - time.time()) * SECOND_US)
        run_site(space, run_plan, SITES[options.site_index], start_time_us, True)
    return int(options.step in (None, "check") and not _print_result(space.directory, run_plan))


if __name__ == "__main__":
    sys.exit(main())
