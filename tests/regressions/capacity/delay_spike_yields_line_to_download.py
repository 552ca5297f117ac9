"""Two viewers share a line with a TCP download and a queue of 50 ms. The line's delay is 350 ms for one second.

Expected: from 2 s after that spike, each viewer gets 90% of its frames. The control has no spike.
"""

import time

from harness.case import IS_CONTROL, run_case
from harness.shared_download import start_download, start_viewers


def check_delivery():
    space, logs = start_viewers(queue_ms=50)
    start_download()
    time.sleep(8)
    space.set_path("a", None, 5 if IS_CONTROL else 350)
    time.sleep(1)
    space.set_path("a", None, 5)
    time.sleep(26)
    frame_counts = [log.count_frames("a/0", 24) for log in logs]
    return min(frame_counts) >= 324, "324 of 360 frames", f"{frame_counts}"


run_case(check_delivery)
