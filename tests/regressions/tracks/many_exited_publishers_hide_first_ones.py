"""Promise: a reliable subscriber learns of every message that it misses.

During a partition, 36 publishers in turn send one cue and exit. Their site lists only the last 32, so the subscriber at
the other site must get a gap for the first cues. The control has 30 publishers.
"""

from harness.case import IS_CONTROL, run_case
from harness.partitioned_subscriber import PartitionedSubscriber

PUBLISHER_COUNT = 30 if IS_CONTROL else 36


def check_cues():
    partition = PartitionedSubscriber()
    for index in range(PUBLISHER_COUNT):
        partition.run_publisher("cues", b"cue %d" % index, partition.local_log)
    return partition.check_message_count("a/cues", PUBLISHER_COUNT)


run_case(check_cues)
