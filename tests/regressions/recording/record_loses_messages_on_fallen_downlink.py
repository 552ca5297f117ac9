"""A downlink falls to 1.2 Mbps, and each copy of a track needs 0.8 Mbps.

Expected: the recording has every message. In the control, the downlink has no limit.
"""

from harness.case import IS_CONTROL, run_case
from harness.recorded_track import RecordedTrack
from harness.wan_space import WanSpace


def check_messages():
    space = WanSpace()
    space.add_mesh("abc", delay_ms=30, gateway_count=2)
    track = RecordedTrack(space, "b", payload_size=2000, messages_per_second=50, duration_s=8)
    track.wait_for_publisher(100)
    if not IS_CONTROL:
        space.limit_downlink("b", 1.2)
    return track.check_messages()


run_case(check_messages)
