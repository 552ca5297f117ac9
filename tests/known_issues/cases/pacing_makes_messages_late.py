"""Messages of 8,192 bytes are 90 ms old when published, and cross a link of 180 ms to a downlink of 5 Mbps.

Expected: they arrive within the deadline of 300 ms. In the control, they are published at once.
"""

import time

from harness.case import IS_CONTROL, run_case, wait_for_precondition
from harness.wan_space import WanSpace
from viewcast.tracks import TrackClient


def check_delivery():
    space = WanSpace()
    space.add_mesh("ab", delay_ms=180, downlink_mbps=5)
    space.limit_downlink("b", 5, queue_ms=100)
    space.start_sites()
    subscriber = space.open_subscriber("b", ["a/scene"])
    credential = space.get_credential("track", "a", "scene")
    publisher = TrackClient(space.get_addresses("a"), credential, bits_per_second=8192 * 8 * 2, messages_per_second=2)
    wait_for_precondition(subscriber.client.list_tracks, "a/scene in the track list")
    time.sleep(2)
    for _ in range(12):
        publisher.publish_message(bytes(8192), capture_time_us=publisher.get_time_us() - (0 if IS_CONTROL else 90_000))
        time.sleep(0.5)
    message_count = len(subscriber.messages["a/scene"])
    return message_count >= 10, "10 of 12 messages", message_count


run_case(check_delivery, expected_failure="intermittent")
