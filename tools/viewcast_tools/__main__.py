import argparse
import sys

from viewcast_tools import benchmark, bound, generate
from viewcast_tools.scenario import InputError


def main() -> int:
    parser = argparse.ArgumentParser(prog="./run")
    subparsers = parser.add_subparsers(required=True)
    for module in (generate, bound, benchmark):
        subparser = subparsers.add_parser(module.__name__.rpartition(".")[2], description=module.__doc__)
        module.add_arguments(subparser)
        subparser.set_defaults(run_command=module.run_command)
    arguments = parser.parse_args()
    try:
        return int(arguments.run_command(arguments))
    except (InputError, OSError) as error:
        print(f"viewcast: {error}", file=sys.stderr)
        return 2


if __name__ == "__main__":
    sys.exit(main())
