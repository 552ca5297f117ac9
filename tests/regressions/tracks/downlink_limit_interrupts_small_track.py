"""A downlink with two tracks of 0.8 Mbps and a voice of 128 kbit/s falls to 3 Mbps.

Expected: the voice, which fits, never has the state `bandwidth`. In the control, the downlink has 20 Mbps.
"""

import time

from harness.case import IS_CONTROL, run_case, wait_for_precondition
from harness.sized_tracks import start_sized_track
from harness.wan_space import WanSpace


def check_voice():
    space = WanSpace()
    space.add_mesh("abc", delay_ms=30)
    space.start_sites()
    space.start_cameras("a")
    space.open_viewer("b", ["a/0"])
    for name, payload_size in (("mesh", 2000), ("points", 2000), ("voice", 320)):
        start_sized_track(space, name, payload_size)
    subscriber = space.open_subscriber("b", ["a/*"])
    messages = subscriber.messages["a/voice"]
    wait_for_precondition(lambda: len(messages) > 200, "200 messages")
    first_index, refusal_count = len(messages), 0
    space.limit_downlink("b", 20 if IS_CONTROL else 3)
    for _ in range(250):
        states = {info.track: info.state for info in subscriber.client.list_tracks()}
        refusal_count += states.get("a/voice") == "bandwidth"
        time.sleep(0.1)
    actual = f"bandwidth in {refusal_count} of 250 listings, and {len(messages) - first_index} messages"
    return refusal_count == 0, "no refusal of a/voice", actual


run_case(check_voice)
