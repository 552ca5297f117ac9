"""Three sites have no time source. One direction of one link gets 45 ms longer, and the other links do not change.

Expected: as in release 0.3.0, a viewer at an end of that link keeps all three streams.
"""

import time

from harness.case import IS_CONTROL, run_case
from harness.wan_space import WanSpace


class AsymmetricSpace(WanSpace):
    def set_delay(self, source, destination, delay_ms):
        self._write_line("wan", "path", self.sites[source]["number"], self.sites[destination]["number"], delay_ms, 0)


def check_delivery():
    space, streams = AsymmetricSpace(), ["a/0", "b/0", "c/0"]
    space.add_mesh("abc", delay_ms=60, time_keys='source = "none"')
    space.start_sites()
    for site in "abc":
        space.start_cameras(site)
    log = space.open_viewer("a", streams)
    for stream in streams:
        log.require_frames(stream, 180)
    space.set_delay("a", "b", 60 if IS_CONTROL else 105)
    time.sleep(30)
    return log.check_recent_delivery(streams)


run_case(check_delivery, expected_failure="intermittent")
