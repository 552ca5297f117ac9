"""A track's publisher is stopped for 5 s. Meanwhile, the active gateway of the subscriber's site crashes.
That site gets the track through a relay.

Expected: the subscriber gets every message that the publisher accepted. The control has no crash.
"""

import signal
import sys
import time

from harness.case import IS_CONTROL, run_case, start_process, wait_for_precondition
from harness.wan_space import WanSpace

PUBLISHER_SCRIPT = "import sys, harness.clients; harness.clients.publish_capture_times(sys.argv[2:], sys.argv[1])"


def check_messages():
    space = WanSpace()
    space.add_mesh("abc", delay_ms=40, gateway_count=2)
    space.set_link("a", "b", loss_ratio=1)
    space.start_sites()
    command = [sys.executable, "-c", PUBLISHER_SCRIPT, space.get_credential("track", "a", "music")]
    publisher = start_process([*command, *space.get_addresses("a")], "publisher.log")
    messages = space.open_subscriber("b", ["a/music"]).messages["a/music"]
    wait_for_precondition(lambda: len(messages) > 250, "250 messages")
    publisher.send_signal(signal.SIGSTOP)
    time.sleep(3)
    if not IS_CONTROL:
        space.stop_process(f"b-{space.find_active_index('b')}")
    time.sleep(2)
    publisher.send_signal(signal.SIGCONT)
    wait_for_precondition(lambda: len(messages) > 400, "400 messages")
    lost_count = messages[400][2] - messages[200][2] - 200
    return lost_count == 0, "no lost message", lost_count


run_case(check_messages)
