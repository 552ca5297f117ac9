"""An outside subscriber receives a track of 2 Mbit/s over a line of 6 Mbit/s with a queue of 350 ms.

Expected: its messages are delivered, or the track is not listed as `available`.
"""

import time

from harness.case import IS_CONTROL, run_case, start_thread, wait_for_precondition
from harness.wan_space import WanSpace
from viewcast.tracks import TrackClient


def check_delivery():
    space = WanSpace()
    space.add_mesh("a")
    space.limit_rate("a", 20 if IS_CONTROL else 6, queue_ms=350)  # Only the subscriber is behind this limit.
    space.start_sites()
    credential = space.get_credential("track", "a", "data")
    publisher = TrackClient(space.get_addresses("a"), credential, bits_per_second=2_000_000, messages_per_second=50)
    subscriber = TrackClient(space.get_addresses("a", 2), space.get_credential("viewer", "a", "home"))
    subscriber.set_subscriptions(["a/data"])
    receive_times = []

    def publish_messages():
        while True:
            publisher.publish_message(bytes(5000))
            time.sleep(0.02)

    def receive_messages():
        receive_times.extend(time.monotonic() for _ in subscriber)

    start_thread(publish_messages)
    start_thread(receive_messages)
    wait_for_precondition(lambda: receive_times, "the first message")
    time.sleep(6)
    message_count = sum(receive_time > time.monotonic() - 2 for receive_time in receive_times[:])
    state = subscriber.list_tracks()[0].state
    return message_count >= 50 or state != "available", "50 of 100 messages, or a refusal", f"{message_count} ({state})"


run_case(check_delivery)
