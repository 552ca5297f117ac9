"""A studio goes off the air twice, and publishes one cue during each off period. Then its track is idle.

Expected: another site's subscriber lists the track as `available` after the second `air on`. The control has no cues in
the off periods.
"""

import time

from harness.case import IS_CONTROL, run_case, run_viewcast, wait_for_precondition
from harness.wan_space import WanSpace
from viewcast.tracks import TrackClient


def check_track_state():
    space = WanSpace()
    space.add_mesh(["a", "b"], camera_count=0)
    space.start_sites()
    log = space.open_subscriber("b", ["a/cues"])
    publisher = TrackClient(space.get_addresses("a"), space.get_credential("track", "a", "cues"))

    def publish_cue():
        publisher.publish_message(b"cue")
        time.sleep(1)
        return log.messages["a/cues"]

    wait_for_precondition(publish_cue, "a cue")
    url = f"http://127.0.0.1:{space.get_http_port('a', 0)}"
    for _ in range(2):
        run_viewcast("air", "off", url)
        if not IS_CONTROL:
            publish_cue()
        run_viewcast("air", "on", url)
        time.sleep(2)
    time.sleep(5)
    states = [track.state for track in log.client.list_tracks()]
    return states == ["available"], "the state available 7 s after air on", states


run_case(check_track_state)
