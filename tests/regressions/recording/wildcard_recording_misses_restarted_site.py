"""`record --track '*/cues'` fails if it lacks a message, also after an outage that it has not noticed.

During a partition, a publisher at site a sends a cue and exits, and that site's only gateway restarts. `--site b` makes
the recorder ignore the outage itself, as it does a short one. The control has no cue.
"""

import signal
from pathlib import Path

from harness.case import IS_CONTROL, VIEWCAST, run_case, start_process, wait_for_precondition
from harness.partitioned_subscriber import PartitionedSubscriber
from viewcast.tracks import TrackClient


def check_recording():
    partition = PartitionedSubscriber()
    space = partition.space
    with TrackClient(space.get_addresses("b"), space.get_credential("track", "b", "cues")):
        options = [*space.get_connection_options("viewer", "b", "recorder"), "--track=*/cues", "--site=b"]
        recorder = start_process([VIEWCAST, "record", "take.mcap", *options], "record.log")
        wait_for_precondition(lambda: "connected" in Path("record.log").read_text(), "the recorder")
        if not IS_CONTROL:
            partition.run_publisher("cues", b"cue", partition.local_log)
        space.restart_active_gateway("a", signal.SIGTERM, 0)
        partition.check_message_count("a/cues", 0 if IS_CONTROL else 1)
        recorder.send_signal(signal.SIGINT)
        exit_code = recorder.wait()
    expected = 0 if IS_CONTROL else 1
    return exit_code == expected, f"exit code {expected}", f"exit code {exit_code}: {Path('record.log').read_text()}"


run_case(check_recording)
