"""Every instant of a viewer's history lists its frames with the lowest rank first.

Expected: `viewcast check` reports a violation.
"""

from harness.case import IS_CONTROL, run_case
from harness.simulated_run import check_edited_history


def reverse_frames(events):
    return [event | {"frames": event["frames"][::-1]} if event["event"] == "instant" else event for event in events]


def check_case():
    exit_code, verdict = check_edited_history(reverse_frames)
    return (exit_code == 0) == IS_CONTROL, f"exit code {0 if IS_CONTROL else 1}", f"{exit_code}: {verdict}"


run_case(check_case, expected_failure="deterministic")
