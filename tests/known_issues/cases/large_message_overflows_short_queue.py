"""A track sends 8,192 bytes twice a second through an idle downlink of 5 Mbps, whose queue holds 10 ms.

Expected: the messages arrive. In the control, the queue holds 50 ms.
"""

import time

from harness.case import IS_CONTROL, run_case, wait_for_precondition
from harness.wan_space import WanSpace
from viewcast.tracks import TrackClient


def check_delivery():
    space = WanSpace()
    space.add_mesh("ab", downlink_mbps=5)
    space.limit_downlink("b", 5, queue_ms=50 if IS_CONTROL else 10)
    space.start_sites()
    subscriber = space.open_subscriber("b", ["a/scene"])
    credential = space.get_credential("track", "a", "scene")
    publisher = TrackClient(space.get_addresses("a"), credential, bits_per_second=8192 * 8 * 2, messages_per_second=2)
    wait_for_precondition(subscriber.client.list_tracks, "a/scene in the track list")
    time.sleep(2)
    for _ in range(12):
        publisher.publish_message(bytes(8192), capture_time_us=publisher.get_time_us())
        time.sleep(0.5)
    message_count = len(subscriber.messages["a/scene"])
    states = [track.state for track in subscriber.client.list_tracks()]
    return message_count >= 10, "10 of 12 messages", f"{message_count}, with the track states {states}"


run_case(check_delivery, expected_failure="intermittent")
