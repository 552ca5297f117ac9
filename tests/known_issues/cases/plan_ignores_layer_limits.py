"""The only viewer limits its streams to layer 0, which uses 2 of an uplink's 10 Mbps.

Expected (planning.md): `viewcast plan` promises no more than the viewer lacks.
"""

from harness.case import IS_CONTROL, run_case
from harness.planned_space import REMOTE_STREAMS, compute_upgrade_gain, start_overloaded_space


def check_gain():
    space, log = start_overloaded_space()
    for stream in [] if IS_CONTROL else REMOTE_STREAMS:
        log.viewer.set_layer_limit(stream, 1)
    gain = compute_upgrade_gain(space, log)
    max_gain = 1.1 - space.read_status("b")["gateways"][0]["quality"]
    return gain < max_gain, f"a gain below {max_gain:.2f}", gain


run_case(check_gain, expected_failure="intermittent")
