"""The standby of a track's site stalls twice for 80 ms, which raises its takeover timeout. 3 s later the active gateway
crashes.

Expected (tracks.md): the copies cover the crash, so the subscriber at the other site misses no message.
"""

import time

from harness.case import IS_CONTROL, require_condition, run_case
from harness.wan_space import WanSpace


def check_losses():
    space = WanSpace()
    space.add_mesh("ab", gateway_count=2)
    space.start_sites()
    space.start_track("a", "music", messages_per_second=100)
    log = space.open_subscriber("b", ["a/music"])
    time.sleep(33)  # Stalls during the start count for up to 30 s.
    active_index = space.find_active_index("a")
    for _ in range(0 if IS_CONTROL else 2):
        space.pause_process(f"a-{1 - active_index}", 0.08)
        time.sleep(0.42)
    time.sleep(2.5)
    require_condition(log.count_messages("a/music", 1) > 90, "no messages before the crash")
    crash_time = time.monotonic()
    space.stop_process(f"a-{active_index}")
    time.sleep(3)
    require_condition(log.count_messages("a/music", 1), "no messages after the crash")
    lost_count = log.count_losses("a/music", crash_time)
    return lost_count == 0, "0 lost messages of 10 ms", lost_count


run_case(check_losses, expected_failure="intermittent")
