"""Messages of 8,192 bytes are 90 ms old when published, and cross a link of 180 ms to a downlink of 5 Mbps.

Expected: they arrive within the deadline of 300 ms. In the control, they are published at once.
"""

from harness.case import IS_CONTROL, run_case
from harness.sized_tracks import check_large_message_delivery
from harness.wan_space import WanSpace


def check_delivery():
    space = WanSpace()
    space.add_mesh("ab", delay_ms=180, downlink_mbps=5)
    space.limit_downlink("b", 5, queue_ms=100)
    return check_large_message_delivery(space, "b", age_us=0 if IS_CONTROL else 90_000)


run_case(check_delivery, expected_failure="intermittent")
