"""Run scenarios against policies, print tables with the optimal bound, and draw the plots.

Exits with 1 if any run violates a promise.
"""

import argparse
import dataclasses
import json
import os
from pathlib import Path

from viewcast_tools import plots, tables
from viewcast_tools.generate import write_scenario
from viewcast_tools.runs import Run, Runner
from viewcast_tools.scenario_kinds import KINDS, RECORDED_KINDS, SYNTHETIC_KINDS

POLICIES = ("viewcast", "planned", "viewcast_classic", "unranked", "direct", "hub")
SCALING_SITE_COUNTS = (8, 16, 32, 64, 128, 256)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("scenario_files", nargs="*", type=Path, metavar="SCENARIO", help="instead of generated ones")
    parser.add_argument("--output-directory", type=Path, default=Path("runs/benchmark"))
    parser.add_argument("--host", choices=("simulate", "testbed"), default="simulate")
    parser.add_argument(
        "--policies",
        nargs="+",
        metavar="POLICY",
        help=f"the first gets the detailed table; default: {' '.join(POLICIES)}",
    )
    parser.add_argument("--kinds", nargs="+", choices=KINDS, metavar="KIND", help="default: the 8-site kinds")
    parser.add_argument("--seeds", nargs="+", type=int, default=[1], metavar="SEED", help="of the generator")
    parser.add_argument("--data-directory", type=Path, help="adds the kinds made from recorded data")
    parser.add_argument(
        "--scaling", nargs="*", type=int, metavar="SITE_COUNT", help="run festival at these sizes; default: 8 to 256"
    )
    parser.add_argument("--rate-scale")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)), help="parallel simulations")
    parser.add_argument("--reuse", action="store_true", help="keep the finished runs in the output directory")
    parser.add_argument("--executable", type=Path, default=Path(__file__).parents[2] / "build/viewcast")


def list_scenario_files(arguments: argparse.Namespace) -> list[Path]:
    if arguments.scenario_files:
        return list(arguments.scenario_files)
    kinds = [kind for kind in SYNTHETIC_KINDS if kind not in ("smoke", "festival")]
    kinds += RECORDED_KINDS if arguments.data_directory else ()
    site_counts: list[int | None] = [None]
    if arguments.scaling is not None:
        kinds, site_counts = ["festival"], list(arguments.scaling or SCALING_SITE_COUNTS)
    return [
        write_scenario(arguments.output_directory / f"seed{seed}", kind, seed, site_count, arguments.data_directory)
        for seed in arguments.seeds
        for kind in arguments.kinds or kinds
        for site_count in site_counts
    ]


def run_command(arguments: argparse.Namespace) -> int:
    directory: Path = arguments.output_directory
    policies = arguments.policies or (POLICIES if arguments.scaling is None else POLICIES[:1])
    runs = [
        Run(path, policy, directory / arguments.host / f"{index}-{path.stem}-{policy}")
        for index, path in enumerate(list_scenario_files(arguments))
        for policy in policies
    ]
    options = ["--rate-scale", arguments.rate_scale] if arguments.rate_scale else []
    results = Runner(arguments.executable, arguments.host, arguments.jobs, options, arguments.reuse).measure_runs(runs)
    (directory / "results.json").write_text(
        json.dumps({"version": 1, "results": [dataclasses.asdict(result) for result in results]})
    )

    first_policy_results = [result for result in results if result.policy == policies[0]]
    if len(policies) > 1:
        print(tables.format_policy_table(results))
        plots.draw_policies(results, directory / "policies.png")
    print(tables.format_detail_table(first_policy_results))
    if arguments.scaling is None:
        plots.draw_details(first_policy_results, directory / "details.png")
    else:
        plots.draw_scaling(first_policy_results, directory / "scaling.png")
    for run, result in zip(runs, results, strict=True):
        if result.has_emulator_fallen_behind:
            print(f"The emulator fell behind in {run.directory}.")
    print(f"Plots and results.json are in {directory}.")
    return 1 if tables.count_violations(results) else 0
