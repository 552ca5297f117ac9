"""The process of a track's publisher is stopped for 3 s, and then continues.

Expected: a subscriber at another site gets every message that the publisher accepted. The control stops it for 1 s.
The publisher stops itself between two messages, since one that is captured before the stop would miss its deadline.
"""

import itertools
import os
import signal
import sys
import time

from harness.case import IS_CONTROL, run_case, start_process, wait_for_precondition
from harness.wan_space import WanSpace

PUBLISHER_SCRIPT = """
import os, signal, sys, time
from viewcast.tracks import TrackClient
stop_requests = []
signal.signal(signal.SIGUSR1, lambda *_: stop_requests.append(True))
client = TrackClient(sys.argv[2:], sys.argv[1], payload_format="raw", bits_per_second=64000, messages_per_second=60)
while True:
    client.publish_message(bytes(100), capture_time_us=client.get_time_us())
    time.sleep(0.02)
    if stop_requests:
        stop_requests.clear()
        os.kill(os.getpid(), signal.SIGSTOP)
"""


def check_messages():
    space = WanSpace()
    space.add_mesh("ab", delay_ms=60)
    space.start_sites()
    arguments = [space.get_credential("track", "a", "music"), *space.get_addresses("a")]
    publisher = start_process([sys.executable, "-c", PUBLISHER_SCRIPT, *arguments], "publisher.log")
    messages = space.open_subscriber("b", ["a/music"]).messages["a/music"]
    wait_for_precondition(lambda: len(messages) > 150, "150 messages")
    first_index = len(messages) - 1
    publisher.send_signal(signal.SIGUSR1)
    os.waitid(os.P_PID, publisher.pid, os.WSTOPPED)
    time.sleep(1 if IS_CONTROL else 3)
    publisher.send_signal(signal.SIGCONT)
    wait_for_precondition(lambda: len(messages) > first_index + 100, "100 messages after the pause")
    sequences = [sequence for _, _, sequence in messages[first_index:]]
    gap_sizes = [second - first - 1 for first, second in itertools.pairwise(sequences) if second != first + 1]
    return not gap_sizes, "no lost message", f"gaps of {gap_sizes}"


run_case(check_messages)
