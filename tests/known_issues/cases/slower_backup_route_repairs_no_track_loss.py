"""A track's fastest route (40 ms) loses half of its packets. Its backup route (150 ms; control: 60 ms) loses none.

Expected (tracks.md): the backup's copies arrive within the deadline, so no message is lost.
"""

import time

from harness.case import IS_CONTROL, run_case, wait_for_precondition
from harness.wan_space import WanSpace


def check_losses():
    space = WanSpace()
    space.add_mesh("abc")
    space.set_link("a", "b", 60 if IS_CONTROL else 150)
    space.start_sites()
    log = space.open_subscriber("b", ["a/music"])
    space.start_track("a", "music", messages_per_second=50)
    wait_for_precondition(lambda: log.count_messages("a/music", 4) > 195, "messages")
    start_time = time.monotonic()
    space.set_link("c", "b", 20, loss_ratio=0.5)
    time.sleep(15)
    lost_count = log.count_losses("a/music", start_time)
    return lost_count == 0, "no lost message of 750", lost_count


run_case(check_losses, expected_failure="intermittent")
