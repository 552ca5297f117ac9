"""A space with references of 25 ms (control: 1 ms) and sync_scope = "site" has a full uplink.

Expected (planning.md): `viewcast plan` finds a gain in upgrading that line.
"""

from harness.case import IS_CONTROL, run_case
from harness.planned_space import REMOTE_STREAMS, compute_upgrade_gain, start_overloaded_space


def check_gain():
    time_keys = f"wall_clock_error_ms = {1 if IS_CONTROL else 25}"
    space, log = start_overloaded_space(delay_ms=50, time_keys=time_keys, tables='[space]\nsync_scope = "site"')
    space.start_cameras("b")
    log.viewer.set_ranking(["b/0", *REMOTE_STREAMS])
    gain = compute_upgrade_gain(space, log)
    return gain > 0.1, "a gain of over 0.1", gain


run_case(check_gain, expected_failure="intermittent")
