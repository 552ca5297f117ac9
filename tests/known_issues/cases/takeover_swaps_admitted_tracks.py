"""Site b's downlink admits one of two tracks, so it refuses the later one. Then its gateways restart in turn.

Expected: the running track is still delivered. In the control, no gateway restarts.
"""

import signal
import time

from harness.case import IS_CONTROL, run_case, wait_for_precondition
from harness.sized_tracks import start_sized_track
from harness.wan_space import WanSpace


def check_delivery():
    space = WanSpace()
    space.add_mesh("ab", gateway_count=2)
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
    for _ in range(2):
        if not IS_CONTROL:
            space.restart_active_gateway("b", signal.SIGTERM, 0.2)
        time.sleep(4)
    first_index = len(messages)
    time.sleep(3)
    message_count = len(messages) - first_index
    return message_count >= 100, "100 of 150 messages of a/voice", f"{message_count}, with {get_states()}"


run_case(check_delivery, expected_failure="intermittent")
