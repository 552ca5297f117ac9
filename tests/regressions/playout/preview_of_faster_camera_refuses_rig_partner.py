"""Two 30 fps cameras have one sync master, in a 15 fps space. Rank 1 publishes every exposure, and the viewers take
only its intra-coded preview. There is no fault.

Expected (docs/playout.md): rank 1 gives its nearest frame, so rank 2 fits. In the control, it selects exposures too.
"""

import time

from harness.case import IS_CONTROL, run_case, start_thread
from harness.clients import ViewerLog
from harness.loopback_space import GATEWAY_ADDRESS, get_credential, start_single_site
from harness.synchronized_rig import publish_exposures


def check_delivery():
    start_single_site()
    start_thread(publish_exposures, 0, IS_CONTROL)
    start_thread(publish_exposures, 1, True)
    time.sleep(5)
    logs = []
    for _ in range(8):
        log = ViewerLog([GATEWAY_ADDRESS], get_credential("a", "viewer-display"), accepts_partial_frames=True)
        logs.append(log)
        log.viewer.set_layer_limit("a/0", 1)
        log.viewer.set_ranking(["a/0"])
        time.sleep(0.31)
        log.viewer.set_ranking(["a/0", "a/1"])
    time.sleep(13)
    counts = [log.count_frames("a/1", 10) for log in logs]
    statuses = {log.statuses["a/1"] for log in logs}
    return min(counts) >= 135, "135 of 150 frames of a/1 at each viewer", f"{counts}, with {statuses}"


run_case(check_delivery)
