"""The link between a track's site b and a subscriber's site a fails, six times. The backup route through c takes
175 ms, and c's own fastest route uses the failed link. Site d offers a route that exceeds the deadline.

Expected: the subscriber loses no message. In the control, site d does not run.
"""

import itertools
import time

from harness.case import IS_CONTROL, run_case, wait_for_precondition
from harness.wan_space import WanSpace


def check_messages():
    space = WanSpace()
    space.add_mesh("abc" if IS_CONTROL else "abcd", delay_ms=160)
    for first, second, delay_ms in (("a", "b", 30), ("a", "c", 30), ("b", "c", 145)):
        space.set_link(first, second, delay_ms)
    space.start_sites()
    space.start_cameras("b")
    space.open_viewer("a", ["b/0"])
    space.start_track("b", "music")
    messages = space.open_subscriber("a", ["b/music"]).messages["b/music"]
    wait_for_precondition(lambda: len(messages) > 150, "150 messages")
    first_index = len(messages) - 1
    for _ in range(6):
        space.set_link("a", "b", 30, loss_ratio=1)
        time.sleep(2)
        space.set_link("a", "b", 30)
        time.sleep(2)
    sequences = [sequence for _, _, sequence in messages[first_index:]]
    gap_sizes = [second - first - 1 for first, second in itertools.pairwise(sequences) if second != first + 1]
    return not gap_sizes and len(sequences) > 600, "no lost message", f"gaps of {gap_sizes}, {len(sequences)} delivered"


run_case(check_messages)
