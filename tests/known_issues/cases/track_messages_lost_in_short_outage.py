"""A track publisher's link to its gateway is down for OUTAGE_MS, well within the deadline of DEADLINE_MS.

Expected (tracks.h): "Sends a message at once, or when a gateway answers before its deadline."
"""

import time

from harness.case import IS_CONTROL, require_condition, run_case, start_thread
from harness.wan_space import WanSpace
from viewcast.tracks import TrackClient

DEADLINE_MS, OUTAGE_MS = 2000, 1000


def check_messages():
    space = WanSpace()
    space.add_mesh("a", tables=f"[space]\ndeadline_ms = {DEADLINE_MS}")
    space.set_link("a", None, delay_ms=0)
    space.start_sites()
    time.sleep(2)
    publisher = TrackClient(space.get_addresses("a", 2), space.get_credential("track", "a", "music"))
    subscriber = TrackClient(space.get_addresses("a"), space.get_credential("viewer", "a", "display"))
    subscriber.set_subscriptions(["a/music"])
    time.sleep(2)
    require_condition(publisher.get_connection_error() is None, "the publisher has no connection")
    received, unconnected = set(), set()
    start_thread(lambda: received.update(int(message.payload) for message in subscriber))
    for index in range(200):
        if not IS_CONTROL and index in (50, 50 + OUTAGE_MS // 25):
            space.set_link("a", None, delay_ms=0, loss_ratio=int(index == 50))
        if publisher.get_connection_error():
            unconnected.add(index)
        publisher.publish_message(b"%d" % index)
        time.sleep(0.025)
    time.sleep(2)
    lost = set(range(200)) - received
    return (
        not lost & unconnected,
        "every message published without a connection arrives",
        f"{len(lost & unconnected)} of those {len(unconnected)} are lost, and {len(lost)} in all",
    )


run_case(check_messages, expected_failure="intermittent")
