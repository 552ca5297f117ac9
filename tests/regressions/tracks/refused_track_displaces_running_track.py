"""The uplink's share holds one track. One is running, and seven newer ones are refused. The site's only gateway is then
unreachable for 12 s, which ends every session.

Expected: the track that was running resumes. In the control the outage lasts 4 s, and the sessions survive.
"""

import contextlib
import time

from harness.case import IS_CONTROL, require_condition, run_case, start_thread, wait_for_precondition
from harness.wan_space import WanSpace
from viewcast.tracks import LimitError, TrackClient


def check_admission():
    space = WanSpace()
    space.add_mesh("a", uplink_mbps=20)
    space.start_sites()
    log = space.open_subscriber("a", ["a/*"])

    def publish_messages(credential):
        client = TrackClient(space.get_addresses("a"), credential, bits_per_second=600_000)
        while True:
            time.sleep(0.025)
            with contextlib.suppress(LimitError):
                client.publish_message(b"payload")

    def list_running_tracks():
        return [name for name, messages in list(log.messages.items()) if messages[-1][0] > time.monotonic() - 1]

    start_thread(publish_messages, space.get_credential("track", "a", "music"))
    wait_for_precondition(list_running_tracks, "the first message")
    for index in range(7):
        start_thread(publish_messages, space.get_credential("track", "a", f"extra{index}"))
    time.sleep(3)
    require_condition(list_running_tracks() == ["a/music"], f"the running tracks are {list_running_tracks()}")
    space.set_blocked_paths([("0.0.0.0/0", "10.1.1.1")])
    time.sleep(4 if IS_CONTROL else 12)
    space.set_blocked_paths([])
    time.sleep(6)
    tracks = list_running_tracks()
    return tracks == ["a/music"], "messages of a/music", f"messages of {tracks}"


run_case(check_admission)
