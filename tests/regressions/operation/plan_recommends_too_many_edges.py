"""A space has at most 64 edges, so `plan --spectators` must fail or name that limit if it needs more.

The control plans for 100,000 spectators instead of 250,000.
"""

import json

from harness.case import IS_CONTROL, run_case, run_viewcast

MAX_EDGE_COUNT = 64


def check_plan():
    arguments = ["plan", "--spectators", 100_000 if IS_CONTROL else 250_000]
    result = run_viewcast(*arguments, check=False)
    expected = f"at most {MAX_EDGE_COUNT} edges, or a note on that limit"
    if not IS_CONTROL and f" {MAX_EDGE_COUNT} edges" in result.stdout + result.stderr:
        return True, expected, result.stdout + result.stderr
    edge_count = json.loads(run_viewcast(*arguments, "--json").stdout)["edge_count"]
    return edge_count <= MAX_EDGE_COUNT, expected, f"{edge_count} edges"


run_case(check_plan)
