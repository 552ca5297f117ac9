"""A viewer's history lacks the lines of its last 0.8 s, as if the viewer had died or the copy had stopped.

Expected: `viewcast check` refuses the run as interrupted.
"""

import itertools

from harness.case import IS_CONTROL, run_case
from harness.simulated_run import DURATION_S, check_edited_history


def remove_tail(events):
    end_time_us = (DURATION_S - 0.8) * 1e6
    return list(itertools.takewhile(lambda event: event.get("time_us", 0) < end_time_us, events))


def check_case():
    exit_code, verdict = check_edited_history(remove_tail)
    return (exit_code == 0) == IS_CONTROL, "exit code 0" if IS_CONTROL else "a failure", f"{exit_code}: {verdict}"


run_case(check_case)
