"""Three sites subscribe to a track with one message of 8,192 bytes a second. The configured uplink is 4.8 Mbps.

The copies fit the tracks' share of that uplink, and the network has no rate limit. Expected: every site gets the
messages. In the control, the configured uplink is 20 Mbps.
"""

import time

from harness.case import IS_CONTROL, run_case, wait_for_precondition
from harness.wan_space import WanSpace
from viewcast.tracks import TrackClient

MESSAGE_COUNT = 6


def check_delivery():
    space = WanSpace()
    space.add_mesh("abcd")
    space.sites["a"]["uplink_mbps"] = 20 if IS_CONTROL else 4.8
    space.start_sites()
    credential = space.get_credential("track", "a", "scene")
    rates = {"bits_per_second": 8192 * 8, "messages_per_second": 1}
    publisher = TrackClient(space.get_addresses("a"), credential, payload_format="raw", **rates)
    subscribers = [space.open_subscriber(site, ["a/scene"]) for site in "bcd"]
    wait_for_precondition(lambda: all(log.client.list_tracks() for log in subscribers), "a/scene in every track list")
    time.sleep(2)
    for _ in range(MESSAGE_COUNT):
        publisher.publish_message(bytes(8192), capture_time_us=publisher.get_time_us())
        time.sleep(1.05)
    message_counts = [len(log.messages["a/scene"]) for log in subscribers]
    states = [track.state for log in subscribers for track in log.client.list_tracks()]
    return (
        min(message_counts) >= MESSAGE_COUNT - 1,
        f"at least {MESSAGE_COUNT - 1} of {MESSAGE_COUNT} messages at each site",
        f"{message_counts}, with the track states {states}",
    )


run_case(check_delivery)
