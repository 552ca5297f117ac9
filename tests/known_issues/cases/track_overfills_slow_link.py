"""A link carries 2 Mbps, far less than its sites' settings. A site watches a stream of 0.24 Mbps, and subscribes to a
track of 1.6 Mbps, whose two copies exceed the link.

Expected: the stream keeps its frames or is refused for `bandwidth`, and the same holds for the track's messages.
"""

import contextlib
import itertools
import time

from harness.case import IS_CONTROL, run_case, start_thread, wait_for_precondition
from harness.wan_space import WanSpace
from viewcast.tracks import LimitError, TrackClient


def publish_messages(client):
    start_time = time.monotonic()
    for index in itertools.count():
        time.sleep(max(0, start_time + index / 50 - time.monotonic()))
        with contextlib.suppress(LimitError):
            client.publish_message(bytes(4000))


def check_delivery():
    space = WanSpace()
    space.add_mesh("ab")
    space.limit_rate("a", 20 if IS_CONTROL else 2, destination="b")
    credential = space.get_credential("track", "a", "motion")
    space.start_sites()
    space.start_cameras("a")
    viewer_log = space.open_viewer("b", ["a/0"])
    viewer_log.require_frames("a/0", 30)
    rates = {"bits_per_second": 1_700_000, "messages_per_second": 60}
    start_thread(publish_messages, TrackClient(space.get_addresses("a"), credential, payload_format="raw", **rates))
    track_log = space.open_subscriber("b", ["a/motion"])
    wait_for_precondition(track_log.client.list_tracks, "the track")
    time.sleep(15)
    start_time = time.monotonic() - 10
    message_count = sum(message_time > start_time for message_time, *_ in track_log.messages["a/motion"][:])
    frame_count, stream_state = viewer_log.count_frames("a/0", 10), viewer_log.statuses.get("a/0", "")
    track_state = track_log.client.list_tracks()[0].state
    return (
        (frame_count >= 135 or stream_state.startswith("bandwidth"))
        and (message_count >= 450 or track_state == "bandwidth"),
        "135 of 150 frames and 450 of 500 messages, or refusals for bandwidth",
        f"{frame_count} frames ({stream_state}) and {message_count} messages ({track_state})",
    )


run_case(check_delivery, expected_failure="intermittent")
