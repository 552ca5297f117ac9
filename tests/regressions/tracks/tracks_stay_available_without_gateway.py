"""The only gateway of a track's site is killed.

Expected: 8 s later, no subscriber of that site or another lists the track as `available`. In the control, the gateway
keeps running, and all do.
"""

import time

from harness.case import IS_CONTROL, run_case, wait_for_precondition
from harness.wan_space import WanSpace


def check_states():
    space = WanSpace()
    space.add_mesh("abc")
    space.start_sites()
    space.start_track("a", "music")
    subscribers = [space.open_subscriber(site, ["a/music"]) for site in "abc"]
    wait_for_precondition(lambda: all(len(log.messages["a/music"]) > 50 for log in subscribers), "50 messages")
    if not IS_CONTROL:
        space.stop_process("a-0")
    time.sleep(8)
    states = [[info.state for info in log.client.list_tracks()] for log in subscribers]
    is_correct = all(("available" in entry) == IS_CONTROL for entry in states)
    return is_correct, "the state available only while the gateway runs", f"{states} at the sites a, b and c"


run_case(check_states)
