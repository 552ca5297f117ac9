"""Two sites without a time source connect over a route of 320 ms from a to b and 120 ms back, which then grows to 320.

Expected (promise 1): b gets no frame of a, since each is older than the deadline of 300 ms.
"""

import time

from harness.case import IS_CONTROL, run_case
from harness.wan_space import WanSpace


class AsymmetricSpace(WanSpace):
    def set_delay(self, source, destination, delay_ms):
        self._write_line("wan", "path", self.sites[source]["number"], self.sites[destination]["number"], delay_ms, 0)


def check_deadline():
    space = AsymmetricSpace()
    space.add_mesh("ab", delay_ms=320, time_keys='source = "none"')
    space.set_delay("b", "a", 320 if IS_CONTROL else 120)
    space.start_sites()
    for site in "ab":
        space.start_cameras(site)
    space.open_viewer("b", ["b/0"]).require_frames("b/0")
    log = space.open_viewer("b", ["a/0"])
    time.sleep(8)
    space.set_delay("b", "a", 320)
    time.sleep(10)
    late_count = log.count_frames("a/0", 3)
    return late_count == 0, "no late frame 7 s after the route healed", late_count


run_case(check_deadline, expected_failure="intermittent")
