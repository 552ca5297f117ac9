"""Promise: every message that was captured up to `complete_time_us` has been polled.

Two sites have no time source, and their link takes 120 ms from the publisher and 20 ms back. Each message is published
at its capture time, which is also its payload. The control has 70 ms in both directions.
"""

import itertools
import struct

from harness.case import IS_CONTROL, run_case
from harness.wan_space import WanSpace
from viewcast.tracks import TrackClient


def check_complete_time():
    space = WanSpace()
    space.add_mesh("ab", delay_ms=70, time_keys='source = "none"')
    if not IS_CONTROL:
        space.set_path("a", "b", 120)
        space.set_path("b", "a", 20)
    space.start_sites()
    space.start_track("a", "cues")
    client = TrackClient(space.get_addresses("b"), space.get_credential("viewer", "b", "display"))
    client.set_reliable_subscriptions(["a/cues"])
    complete_time_us, excesses_us = 0, []
    for message in itertools.islice(client, 300):
        excesses_us.append(complete_time_us - struct.unpack("<q", message.payload)[0])
        complete_time_us = max([track.complete_time_us or 0 for track in client.list_tracks()], default=0)
    violation_count = sum(excess_us >= 0 for excess_us in excesses_us[200:])
    expected = "no message with a capture time before an earlier complete_time_us"
    return violation_count == 0, expected, f"{violation_count} of 100, by up to {max(excesses_us[200:])} us"


run_case(check_complete_time)
