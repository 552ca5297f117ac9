"""An uplink with a queue of 15 ms falls to 3 Mbps, so both streams are refused. It then carries a track of 40 kbit/s.

Expected: from 5 s after the decrease, no message is lost in 40 s. The control's queue has 100 ms.
"""

import time

from harness.case import IS_CONTROL, run_case
from harness.wan_space import WanSpace


def check_messages():
    space = WanSpace()
    space.add_mesh("ab", delay_ms=40, camera_count=2)
    space.start_sites()
    space.start_cameras("a", layer_sizes=[30_000])
    space.start_track("a", "music")
    messages = space.open_subscriber("b", ["a/music"]).messages["a/music"]
    space.open_viewer("b", ["a/0", "a/1"]).require_frames("a/0", 75)
    space.limit_rate("a", 3, queue_ms=100 if IS_CONTROL else 15)
    time.sleep(5)
    first_index = len(messages) - 1
    time.sleep(40)
    sequences = [sequence for _, _, sequence in messages[first_index:]]
    lost_count = sequences[-1] - sequences[0] + 1 - len(sequences)
    return lost_count == 0 and len(sequences) > 100, "no lost message", f"{lost_count} lost, {len(sequences)} delivered"


run_case(check_messages, expected_failure="intermittent")
