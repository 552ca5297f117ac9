"""A viewer outside every studio connects to the gateway of a over a path of 130 ms, and ranks a stream of b, which is
50 ms from a. Both sites have references of 1 ms.

Expected: the frames arrive after 180 ms and are delivered, or the refusal does not attribute a clock error to b.
"""

import time

from harness.case import IS_CONTROL, run_case
from harness.wan_space import WanSpace


def check_refusal():
    space = WanSpace()
    space.add_mesh("ab", delay_ms=50)
    space.set_link("a", None, 30 if IS_CONTROL else 130)
    space.start_sites()
    space.start_cameras("b")
    space.open_viewer("a", ["b/0"]).require_frames("b/0")
    log = space.open_viewer("a", ["b/0"], gateways=space.get_addresses("a", network=2))
    time.sleep(15)
    messages = {
        refusal.detail.message
        for refusal in log.list_refusals("b/0", time.monotonic() - 10)
        if refusal.cause == "clock_error" and refusal.detail.site == "b"
    }
    frame_count = log.count_frames("b/0", 10)
    actual = f"{frame_count} frames, with {sorted(messages)[:1]}"
    return frame_count >= 135 or not messages, "135 of 150 frames, or a cause that does not name b's clock", actual


run_case(check_refusal, expected_failure="intermittent")
