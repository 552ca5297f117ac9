"""Promise: a track is `lossy` for 2 s after its live subscriber has lost a message.

The program does not poll for 1 s, so messages pass their deadline in the library. The control keeps polling, and
must lose nothing.
"""

import itertools
import time

from harness.case import IS_CONTROL, run_case, start_thread, wait_for_precondition
from harness.clients import publish_capture_times
from harness.loopback_space import GATEWAY_ADDRESS, get_credential, start_single_site
from viewcast.tracks import TrackClient


def check_state():
    start_single_site(tracks=["a/voice"])
    start_thread(publish_capture_times, [GATEWAY_ADDRESS], get_credential("a", "track-voice"))
    client = TrackClient([GATEWAY_ADDRESS], get_credential("a", "viewer-display"))
    client.set_subscriptions(["a/voice"])
    sequences, states = [wait_for_precondition(client.poll_message, "a message").sequence], set()
    if not IS_CONTROL:
        time.sleep(1)
    for message in itertools.islice(client, 75):
        sequences.append(message.sequence)
        states.update(track.state for track in client.list_tracks())
    lost_count = sequences[-1] - sequences[0] + 1 - len(sequences)
    actual = f"{lost_count} lost messages, and the states {sorted(states)}"
    return lost_count == 0 or "lossy" in states, "the state lossy after a loss", actual


run_case(check_state)
