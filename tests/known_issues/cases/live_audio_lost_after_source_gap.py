"""`audio send --live` reads a source that writes 125 ms at a time, and pauses three times for 0.5 to 1.5 s.

Expected: the samples that are written on time after a pause are published.
"""

import subprocess
import time

from harness.case import IS_CONTROL, VIEWCAST, require_condition, run_case, start_process
from harness.clients import SubscriberLog
from harness.loopback_space import GATEWAY_ADDRESS, get_connection_options, get_credential, start_single_site

PAUSES_S = {} if IS_CONTROL else {12: 0.5, 40: 1.5, 60: 0.8}


def check_messages():
    start_single_site(tracks=["a/music"])
    log = SubscriberLog([GATEWAY_ADDRESS], get_credential("a", "viewer-display"), ["a/music"])
    command = [VIEWCAST, "audio", "send", "--live", *get_connection_options("a", "track-music")]
    sender = start_process(command, "send.log", stdin=subprocess.PIPE, bufsize=0)
    write_time = time.monotonic() + 4
    for index in range(80):
        write_time += 0.125 + PAUSES_S.get(index, 0)
        time.sleep(max(0, write_time - time.monotonic()))
        sender.stdin.write(bytes(24_000))
    sender.stdin.close()
    sender.wait()
    time.sleep(0.5)
    message_count = len(log.messages["a/music"])
    require_condition(message_count > 0, "no message arrived")
    return message_count >= 498, "498 of 500 messages", message_count


run_case(check_messages, expected_failure="intermittent")
