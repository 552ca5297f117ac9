"""Two copies of a track take a third of a downlink, whose queue holds 50 ms. The source's active gateway crashes.

Expected: no message is lost. In the control, the downlink has no rate limit.
"""

import time

from harness.case import IS_CONTROL, run_case, wait_for_precondition
from harness.sized_tracks import start_sized_track
from harness.wan_space import WanSpace


def check_delivery():
    space = WanSpace()
    space.add_mesh("ab", delay_ms=60, gateway_count=2, downlink_mbps=6)
    if not IS_CONTROL:
        space.limit_downlink("b", 6)
    space.start_sites()
    messages = space.open_subscriber("b", ["a/mesh"]).messages["a/mesh"]
    start_sized_track(space, "mesh", 2000)
    wait_for_precondition(lambda: len(messages) > 300, "300 messages of a/mesh")
    last_sequence = messages[-1][2]
    space.stop_process(f"a-{space.find_active_index('a')}")
    time.sleep(3)
    message_count = sum(last_sequence < sequence <= last_sequence + 100 for _, _, sequence in messages[:])
    return message_count == 100, "100 messages", message_count


run_case(check_delivery, expected_failure="intermittent")
