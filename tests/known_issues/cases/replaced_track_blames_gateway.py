"""A second publisher replaces a track's first one. The gateway runs and answers throughout.

Expected: the first one's connection error says that it was replaced, as a camera's does, not that no gateway answers.
"""

import time

from harness.case import IS_CONTROL, run_case, wait_for_precondition
from harness.loopback_space import create_space, get_credential, start_gateway
from viewcast.tracks import TrackClient

GATEWAYS = ["127.0.0.1:7400"]


def check_connection_error():
    create_space(["nyc"], tracks=["nyc/cue"])
    start_gateway("nyc", 0, GATEWAYS[0])
    publishers = []
    for _ in range(1 if IS_CONTROL else 2):
        publishers.append(TrackClient(GATEWAYS, get_credential("nyc", "track-cue")))
        wait_for_precondition(lambda: publishers[-1].get_connection_error() is None, "a connection")
        time.sleep(1)
    error = publishers[0].get_connection_error()
    return "gateway answers" not in (error or ""), "no blame on the gateway", f"{error!r}"


run_case(check_connection_error, expected_failure="intermittent")
