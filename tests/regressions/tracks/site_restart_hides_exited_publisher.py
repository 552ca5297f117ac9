"""Promise: a reliable subscriber learns of every message that it misses.

During a partition, a publisher sends a cue and exits, and its site's only gateway restarts. The subscriber at the other
site must get a gap. The control restarts no gateway.
"""

import signal

from harness.case import IS_CONTROL, run_case
from harness.partitioned_subscriber import PartitionedSubscriber


def check_cue():
    partition = PartitionedSubscriber()
    partition.run_publisher("cues", b"cue", partition.local_log)
    if not IS_CONTROL:
        partition.space.restart_active_gateway("a", signal.SIGTERM, 0)
    return partition.check_message_count("a/cues", 1)


run_case(check_cue)
