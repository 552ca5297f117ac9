"""Messages of 8,192 bytes are 110 ms old when published, and cross two links of 90 ms and a relay of 5 Mbps.

Expected: the recording has every message. In the control, they are published at once.
"""

from harness.case import IS_CONTROL, run_case
from harness.recorded_track import RecordedTrack
from harness.wan_space import WanSpace


def check_messages():
    space = WanSpace()
    space.add_mesh("abc", delay_ms=90)
    space.set_link("a", "c", loss_ratio=1)
    space.sites["b"]["downlink_mbps"] = 5
    space.limit_downlink("b", 5, queue_ms=100)
    age_us = 0 if IS_CONTROL else 110_000
    track = RecordedTrack(space, "c", payload_size=8192, messages_per_second=2, duration_s=6, age_us=age_us)
    return track.check_messages()


run_case(check_messages)
