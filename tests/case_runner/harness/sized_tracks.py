"""Tracks of site a whose messages have a constant size, and checks of their delivery at site b."""

import signal
import time

from harness.case import IS_CONTROL, start_thread, wait_for_precondition
from harness.wan_space import WanSpace
from viewcast.tracks import TrackClient


def start_sized_track(space, name, payload_size):
    credential = space.get_credential("track", "a", name)
    rates = {"bits_per_second": payload_size * 8 * 53, "messages_per_second": 52}
    client = TrackClient(space.get_addresses("a"), credential, payload_format="raw", **rates)

    def publish_messages():
        send_time = time.monotonic()
        while True:
            client.publish_message(bytes(payload_size), capture_time_us=client.get_time_us())
            send_time = max(send_time + 0.02, time.monotonic() - 0.1)
            time.sleep(max(0, send_time - time.monotonic()))

    start_thread(publish_messages)


def check_admission_after_restarts(gateway_count):
    space = WanSpace()
    space.add_mesh("ab", gateway_count=gateway_count)
    space.sites["b"]["downlink_mbps"] = 3
    space.start_sites()
    subscriber = space.open_subscriber("b", ["*/*"])

    def get_states():
        return {track.track: track.state for track in subscriber.client.list_tracks()}

    messages = subscriber.messages["a/voice"]
    start_sized_track(space, "voice", 1000)
    wait_for_precondition(lambda: len(messages) > 100, "100 messages of a/voice")
    start_sized_track(space, "mesh", 1000)
    wait_for_precondition(lambda: get_states().get("a/mesh") == "bandwidth", "the state bandwidth of a/mesh")
    for _ in range(gateway_count):
        if not IS_CONTROL:
            space.restart_active_gateway("b", signal.SIGTERM, 0.2)
        time.sleep(4)
    first_index = len(messages)
    time.sleep(3)
    message_count = len(messages) - first_index
    return message_count >= 100, "100 of 150 messages of a/voice", f"{message_count}, with {get_states()}"


def check_short_queue_delivery(downlink_mbps):
    space = WanSpace()
    space.add_mesh("ab", downlink_mbps=downlink_mbps)
    space.limit_downlink("b", 5, queue_ms=50 if IS_CONTROL else 10)
    return check_large_message_delivery(space, "b")


def check_large_message_delivery(space, site, age_us=0):
    space.start_sites()
    subscriber = space.open_subscriber(site, ["a/scene"])
    credential = space.get_credential("track", "a", "scene")
    publisher = TrackClient(space.get_addresses("a"), credential, bits_per_second=8192 * 8 * 2, messages_per_second=2)
    wait_for_precondition(subscriber.client.list_tracks, "a/scene in the track list")
    time.sleep(2)
    for _ in range(12):
        publisher.publish_message(bytes(8192), capture_time_us=publisher.get_time_us() - age_us)
        time.sleep(0.5)
    message_count = len(subscriber.messages["a/scene"])
    states = [track.state for track in subscriber.client.list_tracks()]
    return message_count >= 10, "10 of 12 messages", f"{message_count}, with the track states {states}"
