"""A cue track has a burst of 80 messages in 4 s, a pause of 5 s and one more message. None is lost.

Expected: `record` exits with 0, because the take is complete.
"""

import time
from pathlib import Path

from harness.case import IS_CONTROL, VIEWCAST, require_condition, run_case, start_process
from harness.loopback_space import GATEWAY_ADDRESS, get_connection_options, get_credential, start_single_site
from viewcast.tracks import TrackClient

BURST_COUNT = 20 if IS_CONTROL else 80


def check_exit_code():
    start_single_site(tracks=["a/cues"])
    client = TrackClient([GATEWAY_ADDRESS], get_credential("a", "track-cues"), payload_format="text")
    time.sleep(3)
    options = [*get_connection_options("a", "viewer-display"), "--track", "a/cues", "--duration-s", 11]
    recorder = start_process([VIEWCAST, "record", "take.mcap", *options], "record.log")
    time.sleep(1)
    for pause_s in [0.05] * BURST_COUNT + [5]:
        time.sleep(pause_s)
        client.publish_message(b"cue-payload")
    exit_code = recorder.wait()
    message_count = Path("take.mcap").read_bytes().count(b"cue-payload")
    require_condition(message_count == BURST_COUNT + 1, f"the take has {message_count} messages")
    return exit_code == 0, "exit code 0", f"{exit_code}: {Path('record.log').read_text()}"


run_case(check_exit_code)
