"""Write scenario files drawn from a seed."""

import argparse
from pathlib import Path

from viewcast_tools.recorded_data import DataDirectory
from viewcast_tools.scenario import InputError, format_scenario
from viewcast_tools.scenario_kinds import KINDS, RECORDED_KINDS, SYNTHETIC_KINDS, generate_scenario

MIN_SITE_COUNT, MAX_SITE_COUNT = 8, 256


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--kinds", nargs="+", choices=KINDS, metavar="KIND", help=f"of: {', '.join(KINDS)}")
    parser.add_argument(
        "--site-count", type=int, help=f"{MIN_SITE_COUNT} to {MAX_SITE_COUNT}; default 8, or 64 for festival"
    )
    parser.add_argument("--data-directory", type=Path, help="recorded delays and traces; adds the kinds made from them")


def write_scenario(
    directory: Path, kind: str, seed: int, site_count: int | None = None, data_directory: Path | None = None
) -> Path:
    if site_count is not None and not MIN_SITE_COUNT <= site_count <= MAX_SITE_COUNT:
        raise InputError(f"--site-count is {site_count}, expected {MIN_SITE_COUNT} to {MAX_SITE_COUNT}")
    if seed < 0:
        raise InputError(f"--seed is {seed}, expected 0 or more")
    scenario = generate_scenario(kind, seed, site_count, DataDirectory(data_directory) if data_directory else None)
    directory.mkdir(parents=True, exist_ok=True)
    path = directory / f"{scenario['name']}.json"
    path.write_text(format_scenario(scenario))
    return path


def run_command(arguments: argparse.Namespace) -> int:
    for kind in arguments.kinds or (SYNTHETIC_KINDS | RECORDED_KINDS if arguments.data_directory else SYNTHETIC_KINDS):
        print(
            write_scenario(
                arguments.output_directory, kind, arguments.seed, arguments.site_count, arguments.data_directory
            )
        )
    return 0
