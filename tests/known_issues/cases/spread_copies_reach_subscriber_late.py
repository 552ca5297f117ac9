"""An outside subscriber is 140 ms away, and its line loses 2% of the packets. A track has messages of 4,500 bytes.

Expected: further copies replace the lost fragments in time. In the control, the subscriber is 20 ms away.
"""

import time

from harness.case import IS_CONTROL, run_case, wait_for_precondition
from harness.sized_tracks import start_sized_track
from harness.wan_space import WanSpace


def check_delivery():
    space = WanSpace()
    space.add_mesh("a")
    space.set_link("a", None, 20 if IS_CONTROL else 140, loss_ratio=0.02)
    space.start_sites()
    messages = space.open_subscriber("a", ["a/mesh"], space.get_addresses("a", 2)).messages["a/mesh"]
    start_sized_track(space, "mesh", 4500)
    wait_for_precondition(lambda: len(messages) > 150, "150 messages of a/mesh")
    first_sequence = messages[-1][2]
    time.sleep(9)
    message_count = sum(sequence - first_sequence in range(400) for _, _, sequence in messages[:])
    return message_count >= 395, "395 of 400 messages", message_count


run_case(check_delivery, expected_failure="intermittent")
