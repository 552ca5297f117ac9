"""An uplink falls to 3 Mbps. Two sites subscribe to its two tracks of 0.8 Mbps and its voice of 128 kbit/s.

Expected: 10 s later, both get 90% of the voice, which fits. In the control, the uplink has 30 Mbps.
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
    for name, payload_size in (("mesh", 2000), ("points", 2000), ("voice", 320)):
        start_sized_track(space, name, payload_size)
    subscribers = []
    for site in "bc":
        space.open_viewer(site, ["a/0"])
        subscribers.append(space.open_subscriber(site, ["a/*"]))
    wait_for_precondition(lambda: len(subscribers[0].messages["a/voice"]) > 200, "200 messages")
    space.limit_rate("a", 30 if IS_CONTROL else 3)
    time.sleep(10)
    start_time = time.monotonic()
    time.sleep(10)
    counts = [sum(entry[0] > start_time for entry in log.messages["a/voice"][:]) for log in subscribers]
    states = [{info.track: info.state for info in log.client.list_tracks()} for log in subscribers]
    return min(counts) >= 450, "450 of 500 messages of a/voice at each site", f"{counts}, with {states}"


run_case(check_voice)
