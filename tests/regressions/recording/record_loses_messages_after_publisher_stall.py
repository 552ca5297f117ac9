"""A relayed track's publisher is stopped for 5 s. Meanwhile, the active gateway of the recorder's site crashes.

Expected: the recording has every message. The control has no crash.
"""

import signal
import time

from harness.case import IS_CONTROL, run_case
from harness.recorded_track import RecordedTrack
from harness.wan_space import WanSpace


def check_messages():
    space = WanSpace()
    space.add_mesh("abc", delay_ms=40, gateway_count=2)
    space.set_link("a", "b", loss_ratio=1)
    track = RecordedTrack(space, "b", payload_size=100, messages_per_second=50, duration_s=4, stop_index=100)
    track.wait_for_publisher(100)
    time.sleep(3)
    if not IS_CONTROL:
        space.stop_process(f"b-{space.find_active_index('b')}")
    time.sleep(2)
    track.publisher.send_signal(signal.SIGCONT)
    return track.check_messages()


run_case(check_messages)
