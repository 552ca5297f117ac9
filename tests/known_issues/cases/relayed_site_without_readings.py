"""Sites a and b meet only through the relay c, with a round trip of 80 ms, and the chronyd of a is unsynchronized.

Expected (time.md: without readings, viewers get "the top-ranked site, if its round trip fits the deadline"): b gets a's
stream.
"""

import time

from harness.case import IS_CONTROL, run_case
from harness.wan_space import WanSpace


def check_delivery():
    space = WanSpace()
    space.add_mesh("abc")
    for site in "abc":
        space.start_mock_chronyd(site, is_synchronized=site != "a")
    time.sleep(2)
    if not IS_CONTROL:
        space.set_link("a", "b", loss_ratio=1)
    space.start_sites()
    space.start_cameras("a")
    log = space.open_viewer("b", ["a/0"])
    space.open_viewer("c", ["a/0"]).require_frames("a/0")
    time.sleep(16)
    return log.check_recent_delivery(["a/0"])


run_case(check_delivery, expected_failure="intermittent")
