"""A track sends 8,192 bytes twice a second through a downlink of 1 Mbps, whose queue holds 20 ms.

Expected: the recording has every message. In the control, the downlink has no limit.
"""

from harness.case import IS_CONTROL, run_case
from harness.recorded_track import RecordedTrack
from harness.wan_space import WanSpace


def check_messages():
    space = WanSpace()
    space.add_mesh("abc", delay_ms=30, downlink_mbps=400 if IS_CONTROL else 1)
    if not IS_CONTROL:
        space.limit_downlink("b", 1, queue_ms=20)
    return RecordedTrack(space, "b", payload_size=8192, messages_per_second=2, duration_s=6).check_messages()


run_case(check_messages)
