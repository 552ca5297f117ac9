"""A site has `uplink_limit_mbps = 0.1`, and another site ranks its stream of 0.18 Mbps.

Expected (configuration.md, "a hard cap"): the payloads that arrive stay within the limit.
"""

import time

from harness.case import IS_CONTROL, run_case, wait_for_precondition
from harness.wan_space import WanSpace

LIMIT_MBPS, FRAME_SIZE = (1, 15_000) if IS_CONTROL else (0.1, 1500)


def check_rate():
    space = WanSpace()
    space.add_mesh("ab")
    space.sites["a"]["site_keys"] = f"uplink_limit_mbps = {LIMIT_MBPS}"
    space.start_sites()
    space.start_cameras("a", layer_sizes=[FRAME_SIZE])
    log = space.open_viewer("b", ["a/0"])
    wait_for_precondition(lambda: log.statuses, "a status of the stream")
    time.sleep(10)
    rate_mbps = log.count_frames("a/0", 5) * FRAME_SIZE * 8e-6 / 5
    return rate_mbps <= LIMIT_MBPS, f"at most {LIMIT_MBPS} Mbps", f"{rate_mbps:.2f} Mbps, with {log.statuses}"


run_case(check_rate)
