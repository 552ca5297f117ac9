"""A viewer removes its layer limit on a 30 fps camera that publishes every exposure, in a 15 fps space.

Expected (viewcast.h): the main layer arrives from its next key frame. In the control, the camera selects exposures.
"""

import time

from harness.case import IS_CONTROL, run_case, start_thread, wait_until
from harness.clients import ViewerLog
from harness.loopback_space import GATEWAY_ADDRESS, get_credential, start_single_site
from harness.synchronized_rig import publish_exposures


def check_main_layer():
    start_single_site()
    start_thread(publish_exposures, 0, IS_CONTROL)
    log = ViewerLog([GATEWAY_ADDRESS], get_credential("a", "viewer-display"), ["a/0"], accepts_partial_frames=True)
    log.require_frames("a/0", 75)
    delays_s = []
    for _ in range(3):
        log.viewer.set_layer_limit("a/0", 1)
        time.sleep(5)
        log.viewer.set_layer_limit("a/0", 0)
        start_time = time.monotonic()
        wait_until(lambda: log.count_frames("a/0", 1, layer_count=2) >= 10, 10)
        delays_s.append(round(time.monotonic() - start_time, 1))
    return max(delays_s) < 2, "10 main frames a second within 2 s", f"them after {delays_s} s, with a timeout of 10"


run_case(check_main_layer)
