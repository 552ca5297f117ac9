"""Checks that run_cases.py reports an expected failure only for a case that shows its bug."""

import itertools
import os
import tempfile
import unittest
from pathlib import Path

from harness.outcome import Outcome
from run_cases import RUNNER_DIRECTORY, run_script, select_schedule_outcome

PASSED, EXPECTED_FAILURE, SKIPPED, FAILED = Outcome
MARKERS = (None, "deterministic", "intermittent")
OUTCOMES_BY_STATEMENT = {
    "return True, 1, 1": (PASSED, FAILED, SKIPPED),
    "return False, 1, 2": (FAILED, EXPECTED_FAILURE, EXPECTED_FAILURE),
    "case.require_condition(False, 'no frames')": (FAILED, FAILED, FAILED),
    "case.require_programs('missing-program')": (SKIPPED, SKIPPED, SKIPPED),
    "case.missing_function()": (FAILED, FAILED, FAILED),
    "raise SystemExit(0)": (FAILED, FAILED, FAILED),
}


def run_statement(statement, marker):
    environment = {
        "PYTHONPATH": str(RUNNER_DIRECTORY),
        "PYTHONDONTWRITEBYTECODE": "1",
        "VIEWCAST_BUILD_DIRECTORY": ".",
        "VIEWCAST_IS_CONTROL": "0",
    }
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory, "example.py")
        path.write_text(f"from harness import case\ndef check(): {statement}\ncase.run_case(check, {marker!r})\n")
        return run_script(path, os.environ | environment)


class RunnerTest(unittest.TestCase):
    def test_outcomes(self):
        outcome, output = run_statement("return True, 1, 1", None)
        if outcome == SKIPPED and output.startswith("needs"):
            self.skipTest(output)
        for statement, (index, marker) in itertools.product(OUTCOMES_BY_STATEMENT, enumerate(MARKERS)):
            with self.subTest(statement=statement, marker=marker):
                self.assertEqual(run_statement(statement, marker)[0], OUTCOMES_BY_STATEMENT[statement][index])

    def test_schedule_outcomes(self):
        for rule, exit_code, output, expected_outcome in (
            ("liveness.quality", 0, "0 of 1 schedules failed", FAILED),
            ("liveness.quality", 1, "seed 1: liveness.quality: low [liveness]", EXPECTED_FAILURE),
            ("liveness.quality", 1, "seed 1: view_change.recovery: slow [liveness]", FAILED),
            ("liveness.quality", 1, "seed 1: rank_order.false_cause: wrong [false reason]", FAILED),
            ("liveness.quality", 1, "seed 1: integrity.late: late [safety]", FAILED),
            ("integrity.late", 1, "seed 1: integrity.late: late [safety]", FAILED),
            ("liveness.quality", -6, "", FAILED),
        ):
            with self.subTest(rule=rule, output=output):
                self.assertEqual(select_schedule_outcome(rule, exit_code, output)[0], expected_outcome)
