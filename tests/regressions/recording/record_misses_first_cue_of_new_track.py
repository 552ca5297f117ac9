"""During a take with `--track '*/*'`, a cue track starts at another site, and publishes one cue at once and one later.

Expected: both cues, or exit code 1. In the control, the first cue follows the track's start by 2 s.
"""

import re
import time
from pathlib import Path

from harness.case import IS_CONTROL, VIEWCAST, run_case, start_process, wait_for_precondition
from harness.wan_space import WanSpace
from viewcast.tracks import TrackClient


def check_exit_code():
    space = WanSpace()
    space.add_mesh(["a", "b"], delay_ms=100, camera_count=0)
    space.start_sites()
    credential = space.get_credential("track", "a", "cues")
    time.sleep(4)
    options = [*space.get_connection_options("viewer", "b", "display"), "--track", "*/*", "--duration-s", 14]
    recorder = start_process([VIEWCAST, "record", "take.mcap", *options], "record.log")
    wait_for_precondition(Path("take.mcap").exists, "the start of the recording")
    time.sleep(4)
    publisher = TrackClient(space.get_addresses("a"), credential, bits_per_second=8000, messages_per_second=10)
    wait_for_precondition(lambda: publisher.get_connection_error() is None, "the publisher's session")
    for delay_s in (2 if IS_CONTROL else 0, 5):
        time.sleep(delay_s)
        publisher.publish_message(b"cue", capture_time_us=publisher.get_time_us())
    exit_code = recorder.wait()
    summary = re.findall(r"a/cues: .*", Path("record.log").read_text())
    is_complete = summary == ["a/cues: 2 messages, 0 lost"]
    return is_complete == (exit_code == 0), "exit code 0 only with both cues", f"{exit_code}, with {summary}"


run_case(check_exit_code)
