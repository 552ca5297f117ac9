"""A reliable subscriber gets each message, or a gap (docs/tracks.md).

A script creates a client, publishes one cue and closes the client. The control waits for the connection first.
"""

import time

from harness import single_studio as studio
from harness.case import IS_CONTROL, run_case, wait_for_precondition
from viewcast.tracks import TrackClient


def check_message():
    studio.write_bundles("camera_count = 0")
    studio.start_gateway()
    subscriber = TrackClient([studio.GATEWAY_ADDRESS], studio.get_credential("viewer-lobby"))
    subscriber.set_reliable_subscriptions(["*/cues"])
    wait_for_precondition(lambda: subscriber.list_tracks() is not None, "the subscriber")
    time.sleep(0.5)
    with TrackClient([studio.GATEWAY_ADDRESS], studio.get_credential("track-cues")) as publisher:
        if IS_CONTROL:
            wait_for_precondition(lambda: not publisher.get_connection_error(), "the publisher")
        publisher.publish_message(b"go")
    message = subscriber.wait_for_message(4)
    return message and message.payload == b"go", "the cue", message


run_case(check_message)
