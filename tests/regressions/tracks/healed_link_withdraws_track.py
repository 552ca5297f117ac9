"""One direction of the link between a track's site and a subscriber's site fails and returns, six times. A third site
relays the track throughout.

Expected: a subscriber outside the studio loses no message. In the control, the link fails once and never returns.
"""

import itertools
import time

from harness.case import IS_CONTROL, run_case, wait_for_precondition
from harness.wan_space import WanSpace


def check_messages():
    space = WanSpace()
    space.add_mesh("abc", delay_ms=30)
    space.start_sites()
    space.start_cameras("a")
    space.open_viewer("b", ["a/0"])
    space.start_track("a", "music")
    messages = space.open_subscriber("b", ["a/music"], gateways=space.get_addresses("b", 2)).messages["a/music"]
    wait_for_precondition(lambda: len(messages) > 150, "150 messages")
    first_index = len(messages) - 1
    for _ in range(6):
        space.set_path("b", "a", 30, loss_ratio=1)
        time.sleep(2)
        space.set_path("b", "a", 30, loss_ratio=int(IS_CONTROL))
        time.sleep(2)
    sequences = [sequence for _, _, sequence in messages[first_index:]]
    gap_sizes = [second - first - 1 for first, second in itertools.pairwise(sequences) if second != first + 1]
    return not gap_sizes and len(sequences) > 600, "no lost message", f"gaps of {gap_sizes}, {len(sequences)} delivered"


run_case(check_messages)
