"""The standby of site b, which has the higher id, loses the clients inside its studio, but reaches an outside viewer.
All paths to site a fail for 2 s, and only those between an active gateway and a standby return. This repeats 4 times.

Expected: site a repairs the cut, and b's viewer never lacks its local stream for 1 s. The control has no outage.
"""

import itertools
import time

from harness.case import IS_CONTROL, run_case
from harness.partial_cuts import list_gateway_paths
from harness.wan_space import WanSpace


def check_recoveries():
    space = WanSpace()
    space.add_mesh("ab", delay_ms=40, gateway_count=2)
    space.start_sites()
    space.start_cameras("b")
    viewer, remote_viewer = (space.open_viewer(site, ["b/0"]) for site in "ba")
    space.open_viewer("b", ["b/0"], gateways=space.get_addresses("b", 2))
    remote_viewer.require_frames("b/0", 45)
    second = space.find_active_index("b")
    standby = f"10.1.2.{2 - second}"
    # On the loopback interface, a client's source address is its gateway's, or the interface's own.
    client_paths = [(standby, standby), ("10.1.0.1", standby)]
    for round_index in range(4):
        space.set_blocked_paths(client_paths)
        time.sleep(5)
        first = space.find_active_index("a")
        if not IS_CONTROL:
            space.set_blocked_paths(client_paths + list_gateway_paths(list(itertools.product(range(2), repeat=2))))
            time.sleep(2)
        space.set_blocked_paths(client_paths + list_gateway_paths([(first, second), (1 - first, 1 - second)]))
        start_time = time.monotonic()
        time.sleep(4)
        if viewer.get_longest_gap_s("b/0", start_time) >= 1:
            time.sleep(11)
            gaps_s = [log.get_longest_gap_s("b/0", start_time) for log in (viewer, remote_viewer)]
            return False, "a local gap under 1 s", f"local and remote gaps of {gaps_s} s in round {round_index + 1}"
    return True, "a local gap under 1 s", "none longer"


run_case(check_recoveries)
