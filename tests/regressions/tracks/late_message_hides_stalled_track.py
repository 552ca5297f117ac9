"""A pose tracker sends 30 messages a second for 5 s, one more after 0.4 s, and then hangs while it stays connected.

Expected: `record` exits with 1, because the silence exceeds the limit of 2 s. The control omits the last message.
"""

import time
from pathlib import Path

from harness.case import IS_CONTROL, VIEWCAST, run_case, start_process
from harness.loopback_space import GATEWAY_ADDRESS, get_connection_options, get_credential, start_single_site
from viewcast.tracks import TrackClient


def check_exit_code():
    start_single_site(tracks=["a/pose"])
    client = TrackClient([GATEWAY_ADDRESS], get_credential("a", "track-pose"), payload_format="text")
    time.sleep(3)
    options = [*get_connection_options("a", "viewer-display"), "--track", "a/pose", "--duration-s", 14]
    options += ["--max-silence-s", "a/pose", 2]
    recorder = start_process([VIEWCAST, "record", "take.mcap", *options], "record.log")
    for pause_s in [0.033] * 150 + ([] if IS_CONTROL else [0.4]):
        time.sleep(pause_s)
        client.publish_message(b"pose")
    exit_code = recorder.wait()
    return exit_code == 1, "exit code 1", f"{exit_code}: {Path('record.log').read_text().splitlines()[-1]}"


run_case(check_exit_code)
