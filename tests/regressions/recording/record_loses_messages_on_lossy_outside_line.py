"""An outside recorder is 140 ms away, and its line loses 10% of the packets. Messages have 4,500 bytes.

Expected: the recording has every message. The control loses no packets.
"""

from harness.case import IS_CONTROL, run_case
from harness.recorded_track import RecordedTrack
from harness.wan_space import WanSpace


def check_messages():
    space = WanSpace()
    space.add_mesh("a")
    space.set_link("a", None, 140, loss_ratio=0 if IS_CONTROL else 0.1)
    track = RecordedTrack(space, "a", payload_size=4500, messages_per_second=20, duration_s=6, network=2)
    return track.check_messages()


run_case(check_messages)
