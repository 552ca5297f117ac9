"""A standby gateway is cut off from everything for 1, 3 and 8 s. The active gateway and its clients have no fault.

Expected: a subscriber at another site gets every message of the site's track.
"""

import itertools
import time

from harness.case import IS_CONTROL, run_case, wait_for_precondition
from harness.wan_space import WanSpace


def check_delivery():
    space = WanSpace()
    space.add_mesh("ab", gateway_count=2)
    space.start_sites()
    space.start_track("a", "voice")
    messages = space.open_subscriber("b", ["a/voice"]).messages["a/voice"]
    wait_for_precondition(lambda: len(messages) > 200, "200 messages")
    for outage_s in (1, 3, 8):
        standby_index = 1 - space.find_active_index("a")
        address, public_address = (f"10.{network}.1.{standby_index + 1}" for network in (1, 2))
        paths = [(address, "0.0.0.0/0"), (public_address, "0.0.0.0/0"), ("0.0.0.0/0", address)]
        space.set_blocked_paths([] if IS_CONTROL else paths)
        time.sleep(outage_s)
        space.set_blocked_paths([])
        time.sleep(5)
    sequences = [sequence for _, _, sequence in messages[200:]]
    gap_sizes = [second - first - 1 for first, second in itertools.pairwise(sequences) if second != first + 1]
    return not gap_sizes, "no lost message", f"gaps of {gap_sizes} messages"


run_case(check_delivery, expected_failure="intermittent")
