"""A track of 1 Mbit/s reaches a downlink of 5 Mbps on two routes. The active gateway behind that downlink crashes.

Expected: no message is lost. In the control, no gateway crashes.
"""

import time

from harness.case import IS_CONTROL, run_case, wait_for_precondition
from harness.sized_tracks import start_sized_track
from harness.wan_space import WanSpace


def check_delivery():
    space = WanSpace()
    space.add_mesh("abc", delay_ms=120)
    space.set_link("a", "b", 180)
    space.sites["b"].update(downlink_mbps=5, gateway_count=2)
    space.limit_downlink("b", 5, queue_ms=350)
    space.start_sites()
    messages = space.open_subscriber("b", ["a/mesh"]).messages["a/mesh"]
    start_sized_track(space, "mesh", 2400)
    wait_for_precondition(lambda: len(messages) > 300, "300 messages of a/mesh")
    last_sequence = messages[-1][2]
    if not IS_CONTROL:
        space.stop_process(f"b-{space.find_active_index('b')}")
    time.sleep(5)
    message_count = sum(last_sequence < sequence <= last_sequence + 200 for _, _, sequence in messages[:])
    return message_count == 200, "200 messages", message_count


run_case(check_delivery, expected_failure="intermittent")
