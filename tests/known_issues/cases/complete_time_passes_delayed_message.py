"""Promise: every message that was captured up to complete_time_us has been polled.

A publisher sends one message at its capture, and the next 3 s after its capture. Its idle reports allow only for the
first delay, so complete_time_us passes the second capture time. In the control, the second message has no delay.
"""

import time

from harness.case import IS_CONTROL, run_case, wait_for_precondition
from harness.partitioned_subscriber import has_payload, open_reliable_subscriber
from harness.wan_space import WanSpace
from viewcast.tracks import TrackClient


def check_complete_time():
    space = WanSpace()
    space.add_mesh("a")
    space.start_sites()
    log = open_reliable_subscriber(space, "a")
    publisher = TrackClient(space.get_addresses("a"), space.get_credential("track", "a", "cues"))
    publisher.publish_message(b"first")
    wait_for_precondition(lambda: has_payload(log, b"first"), "the first message")
    capture_time_us = publisher.get_time_us()
    time.sleep(3)
    complete_time_us = log.client.list_tracks()[0].complete_time_us
    publisher.publish_message(b"second", capture_time_us=None if IS_CONTROL else capture_time_us)
    wait_for_precondition(lambda: has_payload(log, b"second"), "the second message")
    margin_ms = (log.events[-1].capture_time_us - complete_time_us) // 1000
    return margin_ms > 0, "a capture after the earlier complete_time_us", f"a difference of {margin_ms} ms"


run_case(check_complete_time, expected_failure="intermittent")
