"""In a space with a deadline of 3 s, a track has 400 messages a second. Its source stalls twice, so one message arrives
2 s after its capture, and the next one is dropped as late.

Expected: the subscriber gets the messages that follow. The control has 100 messages a second.
"""

import time

from harness.case import IS_CONTROL, run_case, wait_for_precondition
from harness.clients import SubscriberLog
from harness.loopback_space import GATEWAY_ADDRESS, get_credential, start_single_site
from viewcast.tracks import TrackClient

MESSAGES_PER_SECOND = 100 if IS_CONTROL else 400


def publish_messages(client, duration_s):
    end_time = time.monotonic() + duration_s
    while time.monotonic() < end_time:
        client.publish_message(bytes(20))
        time.sleep(1 / MESSAGES_PER_SECOND)


def check_delivery():
    start_single_site(tracks=["a/pose"], tables="[space]\ndeadline_ms = 3000\n")
    log = SubscriberLog([GATEWAY_ADDRESS], get_credential("a", "viewer-display"), ["a/pose"])
    credential = get_credential("a", "track-pose")
    client = TrackClient([GATEWAY_ADDRESS], credential, bits_per_second=200_000, messages_per_second=500)
    messages = log.messages["a/pose"]
    wait_for_precondition(lambda: publish_messages(client, 0.5) or messages, "a message")
    capture_time_us = client.get_time_us()
    for stall_s in (2, 1.2):
        time.sleep(stall_s)
        client.publish_message(bytes(20), capture_time_us=capture_time_us)
    publish_messages(client, 10)
    message_count = sum(arrival_time > time.monotonic() - 5 for arrival_time, *_ in messages[:])
    states = [track.state for track in log.client.list_tracks()]
    minimum_count = 2 * MESSAGES_PER_SECOND
    return message_count >= minimum_count, f"{minimum_count} messages in 5 s", f"{message_count}, in state {states}"


run_case(check_delivery)
