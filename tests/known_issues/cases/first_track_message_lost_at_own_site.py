"""A subscriber waits for `*/*`. A program at the same site creates a track client and publishes one cue at once, which
succeeds.

Expected (tracks.h): a gateway answers long before the deadline and the track need not exist yet, so the cue arrives.
"""

import time

from harness.case import IS_CONTROL, require_condition, run_case, wait_until
from harness.loopback_space import GATEWAY_ADDRESS, get_credential, start_single_site
from viewcast.tracks import TrackClient

TRACK_NAMES = [f"cue{index}" for index in range(10)]


def check_case():

    start_single_site(tracks=[f"a/{name}" for name in TRACK_NAMES])
    subscriber = TrackClient([GATEWAY_ADDRESS], get_credential("a", "viewer-display"))
    subscriber.set_subscriptions(["*/*"])
    require_condition(wait_until(lambda: subscriber.list_tracks() is not None, 10), "the subscriber did not connect")
    time.sleep(2)
    publishers, message_count = [], 0
    for name in TRACK_NAMES:
        publishers.append(publisher := TrackClient([GATEWAY_ADDRESS], f"space/credentials/a/track-{name}.pem"))
        if IS_CONTROL:
            time.sleep(0.5)
        publisher.publish_message(b"go")
        message_count += subscriber.wait_for_message(0.5) is not None
        require_condition(publisher.get_connection_error() is None, "the publisher did not connect")
    return message_count == len(TRACK_NAMES), f"{len(TRACK_NAMES)} cues", message_count


run_case(check_case, expected_failure="intermittent")
