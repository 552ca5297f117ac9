"""An uplink falls to 1 Mbps, and holds only one of three tracks of 128 kbit/s, to which two sites subscribe.

Expected: a track that delivers nothing for 8 s is not listed as `available`. In the control, the uplink has 10 Mbps.
"""

import collections
import time

from harness.case import IS_CONTROL, run_case, wait_for_precondition
from harness.sized_tracks import start_sized_track
from harness.wan_space import WanSpace


def check_states():
    space = WanSpace()
    space.add_mesh("abc", delay_ms=30)
    space.start_sites()
    space.start_cameras("a")
    for name in ("music", "room", "voice"):
        start_sized_track(space, name, 320)
    subscribers = {}
    for site in "bc":
        space.open_viewer(site, ["a/0"])
        subscribers[site] = space.open_subscriber(site, ["a/*"])
    wait_for_precondition(lambda: len(subscribers["b"].messages["a/voice"]) > 200, "200 messages")
    space.limit_rate("a", 10 if IS_CONTROL else 1, queue_ms=20)
    time.sleep(10)
    start_time, available_counts = time.monotonic(), collections.Counter()
    for _ in range(160):
        for site, log in subscribers.items():
            tracks = log.client.list_tracks()
            available_counts.update((site, info.track) for info in tracks if info.state == "available")
        time.sleep(0.05)
    false_counts = {
        f"{track} at {site}": count
        for (site, track), count in available_counts.items()
        if subscribers[site].messages[track][-1][0] < start_time
    }
    return not false_counts, "no silent track that is available", f"{false_counts} of 160 listings"


run_case(check_states)
