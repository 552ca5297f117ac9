"""Two sites, 90 ms apart, have two gateways each. All four paths fail for 2 s, and then only those between an active
gateway and the other site's standby return. This repeats up to 8 times.

Expected: the roles settle, and frames resume within 4 s. The control loses the same two paths without the outage.
"""

import itertools
import time

from harness.case import IS_CONTROL, run_case, wait_until
from harness.wan_space import WanSpace

GATEWAY_PAIRS = list(itertools.product(range(2), repeat=2))


def block_pairs(space, index_pairs):
    """Blocks both directions between each pair's gateway of site a and its gateway of site b."""
    paths = [(f"10.2.1.{first + 1}", f"10.1.2.{second + 1}") for first, second in index_pairs]
    paths += [(f"10.2.2.{second + 1}", f"10.1.1.{first + 1}") for first, second in index_pairs]
    space.set_blocked_paths(paths)


def check_recoveries():
    space = WanSpace()
    space.add_mesh("ab", delay_ms=90, gateway_count=2)
    space.start_sites()
    space.start_cameras("a")
    viewer = space.open_viewer("b", ["a/0"])
    viewer.require_frames("a/0", 45)
    for _ in range(8):
        if not IS_CONTROL:
            block_pairs(space, GATEWAY_PAIRS)
            time.sleep(2)
        first, second = map(space.find_active_index, "ab")
        block_pairs(space, [(first, second), (1 - first, 1 - second)])
        time.sleep(1)
        if not wait_until(lambda: viewer.count_frames("a/0", 0.5), 3):
            indexes = []
            for _ in range(30):
                indexes.append(space.find_active_index("a"))
                time.sleep(0.1)
            takeover_count = sum(previous != index for previous, index in itertools.pairwise(indexes))
            actual = f"none, and then {viewer.count_frames('a/0', 3)} frames and {takeover_count} takeovers at a in 3 s"
            return False, "frames within 4 s", actual
        block_pairs(space, [])
        time.sleep(1.5)
    return True, "frames within 4 s", "frames after each fault"


run_case(check_recoveries)
