"""A site's only gateway stalls 5 times for 200 ms (control: 80 ms). The link takes 20 ms, and the deadline is 300 ms.

Expected (tracks.md): the other site loses no message of its track.
"""

import time

from harness.case import IS_CONTROL, run_case, wait_for_precondition
from harness.wan_space import WanSpace


def check_losses():
    space = WanSpace()
    space.add_mesh("ab")
    space.start_sites()
    space.start_track("a", "music", messages_per_second=50)
    log = space.open_subscriber("b", ["a/music"])
    wait_for_precondition(lambda: log.count_messages("a/music", 3) > 145, "messages")
    start_time = time.monotonic()
    for _ in range(5):
        space.pause_process("a-0", 0.08 if IS_CONTROL else 0.2)
        time.sleep(2)
    lost_count = log.count_losses("a/music", start_time)
    return lost_count == 0, "no lost message", lost_count


run_case(check_losses, expected_failure="intermittent")
