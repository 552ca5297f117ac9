"""Cameras of 26 Mbps follow their advice behind an uplink of 10 Mbps.

Expected (planning.md): `viewcast plan` finds a gain in upgrading that line.
"""

from harness.case import IS_CONTROL, run_case
from harness.planned_space import compute_upgrade_gain, start_overloaded_space


def check_gain():
    gain = compute_upgrade_gain(*start_overloaded_space(follows_advice=not IS_CONTROL))
    return gain > 0.05, "a gain of over 0.05", gain


run_case(check_gain, expected_failure="intermittent")
