"""A site's chronyd stops answering, and then its two gateways restart one after the other, 3 s apart.

Expected (time.md: a holdover lasts up to 10 minutes, and a restart inherits it): 40 s later, instants still hold both
sites.
"""

import signal
import time

from harness.case import IS_CONTROL, run_case
from harness.wan_space import WanSpace

STREAMS = ["a/0", "b/0"]


def check_delivery():
    space = WanSpace()
    space.add_mesh("ab", delay_ms=100, gateway_count=2)
    for site in "ab":
        space.start_mock_chronyd(site)
        space.start_cameras(site)
    time.sleep(2)
    space.start_sites()
    log = space.open_viewer("b", STREAMS)
    for stream in STREAMS:
        log.require_frames(stream, 135)
    space.processes["a-chronyd"].send_signal(signal.SIGSTOP)
    for index in (1, 0):
        time.sleep(3)
        if not IS_CONTROL:
            space.stop_process(f"a-{index}", signal.SIGTERM)
            space.start_gateway("a", index)
    time.sleep(48)
    return log.check_recent_delivery(STREAMS)


run_case(check_delivery)
