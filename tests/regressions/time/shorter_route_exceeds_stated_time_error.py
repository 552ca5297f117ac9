"""Two sites have no time source. The delay is 120 ms from a to b, and 20 ms back. The first then falls to 60 ms, except
in the control.

Expected (tracks.h): each message's capture time is within its `capture_time_error_us` of the true one.
"""

import struct
import time

from harness.case import IS_CONTROL, run_case, start_thread, wait_for_precondition
from harness.wan_space import WanSpace
from viewcast.tracks import TrackClient


def record_errors(client, errors_us):
    for message in client:
        (true_time_us,) = struct.unpack("<q", message.payload)
        errors_us.append((abs(message.capture_time_us - true_time_us), message.capture_time_error_us))


def check_stated_error():
    space = WanSpace()
    space.add_mesh("ab", time_keys='source = "none"')
    space.set_path("a", "b", 120)
    space.start_sites()
    space.start_track("a", "motion")
    subscriber, errors_us = TrackClient(space.get_addresses("b"), space.get_credential("viewer", "b", "display")), []
    subscriber.set_subscriptions(["a/motion"])
    start_thread(record_errors, subscriber, errors_us)
    wait_for_precondition(lambda: len(errors_us) >= 400, "400 messages")
    space.set_path("a", "b", 120 if IS_CONTROL else 60)
    time.sleep(8)
    violations = [(actual_us, stated_us) for actual_us, stated_us in errors_us[:] if actual_us > stated_us]
    return (
        not violations,
        "no error above the stated one",
        f"{len(violations)}, as (actual, stated) us: {violations[:2]}",
    )


run_case(check_stated_error)
