"""Two viewers of 1 Mbps share a line of 10 Mbps with a queue of 150 ms. A TCP download starts.

Expected: after 10 s, each viewer gets half of its frames. The control has no download.
"""

import time

from harness.case import IS_CONTROL, run_case
from harness.shared_download import start_download, start_viewers


def check_delivery():
    _, logs = start_viewers(queue_ms=150)
    if not IS_CONTROL:
        start_download()
    time.sleep(25)
    frame_counts = [log.count_frames("a/0", 15) for log in logs]
    return min(frame_counts) >= 113, "113 of 225 frames", f"{frame_counts}, with {[log.statuses for log in logs]}"


run_case(check_delivery)
