"""Tracks of site a with 50 messages a second, each of a constant size."""

import time

from harness.case import start_thread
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
