"""The outcomes of a case, and the rule that selects one."""

import enum


class Outcome(enum.IntEnum):
    """Each value is the exit code of a case's process, and differs from those of Python and unshare."""

    PASSED = 80
    EXPECTED_FAILURE = 81
    SKIPPED = 82
    FAILED = 83


def select_outcome(is_correct, expected_failure):
    """`is_correct` is None if the case raised an exception. Returns the outcome, and a prefix for the summary."""
    return {
        (True, None): (Outcome.PASSED, ""),
        (False, None): (Outcome.FAILED, ""),
        (None, None): (Outcome.FAILED, "harness error: "),
        (True, "deterministic"): (Outcome.FAILED, "the bug is fixed, so remove expected_failure: "),
        (False, "deterministic"): (Outcome.EXPECTED_FAILURE, ""),
        (None, "deterministic"): (Outcome.FAILED, "harness error: "),
        (True, "intermittent"): (Outcome.SKIPPED, "the bug did not show: "),
        (False, "intermittent"): (Outcome.EXPECTED_FAILURE, ""),
        (None, "intermittent"): (Outcome.FAILED, "harness error: "),
    }[is_correct, expected_failure]
