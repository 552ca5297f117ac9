"""In a space of five sites, a downlink falls to 1.2 Mbps. Each copy of a track needs 1 Mbps, and a stream 0.24 Mbps.

Expected: the stream is delivered, and the track is delivered or has the state `bandwidth`. In the control, the
messages have 100 bytes instead of 2,000.
"""

import time

from harness.case import IS_CONTROL, run_case, start_thread, wait_for_precondition
from harness.wan_space import WanSpace
from viewcast.tracks import TrackClient


def publish_messages(gateways, credential):
    client = TrackClient(gateways, credential, payload_format="raw", bits_per_second=850_000, messages_per_second=52)
    while True:
        client.publish_message(bytes(100 if IS_CONTROL else 2000), capture_time_us=client.get_time_us())
        time.sleep(0.02)


def check_delivery():
    space = WanSpace()
    space.add_mesh("abcde", delay_ms=30, gateway_count=2)
    space.start_sites()
    space.start_cameras("a")
    viewer = space.open_viewer("b", ["a/0"])
    start_thread(publish_messages, space.get_addresses("a"), space.get_credential("track", "a", "mesh"))
    subscriber = space.open_subscriber("b", ["a/mesh"])
    messages = subscriber.messages["a/mesh"]
    wait_for_precondition(lambda: len(messages) > 200, "200 messages")
    space.limit_downlink("b", 1.2)
    time.sleep(15)
    first_index = len(messages)
    time.sleep(10)
    message_count = len(messages) - first_index
    is_delivered, expected, actual = viewer.check_recent_delivery(["a/0"])
    states = [track.state for track in subscriber.client.list_tracks()]
    return (
        is_delivered and (states == ["bandwidth"] or message_count >= 450),
        f"{expected}, and 450 messages or the track state bandwidth",
        f"{actual}, the track states {states}, and {message_count} messages",
    )


run_case(check_delivery, expected_failure="intermittent")
