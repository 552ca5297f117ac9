"""A track crosses a link of 270 ms between sites with references of 20 ms. The deadline is 300 ms.

Expected: its messages are delivered, or the track is not listed as `available`.
"""

import time

from harness.case import IS_CONTROL, run_case, wait_for_precondition
from harness.wan_space import WanSpace


def check_delivery():
    space = WanSpace()
    space.add_mesh("ab", delay_ms=270, time_keys=f"wall_clock_error_ms = {1 if IS_CONTROL else 20}")
    space.start_sites()
    space.start_track("a", "voice")
    log = space.open_subscriber("b", ["a/voice"])
    wait_for_precondition(log.client.list_tracks, "the track")
    time.sleep(8)
    message_count = sum(message_time > time.monotonic() - 5 for message_time, *_ in log.messages["a/voice"][:])
    state = log.client.list_tracks()[0].state
    return (
        message_count >= 200 or state != "available",
        "200 of 250 messages, or a refusal",
        f"{message_count} ({state})",
    )


run_case(check_delivery, expected_failure="intermittent")
