"""Two copies of a track take a third of a downlink, whose queue holds 50 ms. The source's active gateway crashes.

Expected: the recording has every message. In the control, the downlink has no limit.
"""

from harness.case import IS_CONTROL, run_case
from harness.recorded_track import RecordedTrack
from harness.wan_space import WanSpace


def check_messages():
    space = WanSpace()
    space.add_mesh("ab", delay_ms=60, gateway_count=2, downlink_mbps=6)
    if not IS_CONTROL:
        space.limit_downlink("b", 6)
    track = RecordedTrack(space, "b", payload_size=2000, messages_per_second=50, duration_s=8)
    track.wait_for_publisher(300)
    space.stop_process(f"a-{space.find_active_index('a')}")
    return track.check_messages()


run_case(check_messages)
