"""Three sites, 60 ms apart, have triggered cameras and an unsynchronized chronyd. The viewer's sync_scope is site.

Expected (time.md: that scope "needs no reference"): all three studios are delivered.
"""

import time

from harness.case import IS_CONTROL, run_case
from harness.wan_space import WanSpace

STREAMS = ["a/0", "b/0", "c/0"]


def check_delivery():
    space = WanSpace()
    space.add_mesh("abc", delay_ms=60)
    for site in "abc":
        space.start_mock_chronyd(site, is_synchronized=IS_CONTROL)
        space.start_cameras(site)
    time.sleep(2)
    space.start_sites()
    log = space.open_viewer("c", STREAMS, sync_scope="site")
    log.require_frames("a/0")
    time.sleep(15)
    return log.check_recent_delivery(STREAMS)


run_case(check_delivery, expected_failure="intermittent")
