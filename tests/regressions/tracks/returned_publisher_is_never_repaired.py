"""Promise: partitions under 60 s cost a reliable subscriber no message of a publisher that keeps running.

A publisher is paused, and a second process publishes with its credential for 3 s and exits. The first one then
continues. Later, the line to the subscriber's site is cut for 2 s. The control has no second process.
"""

import signal
import time

from harness.case import IS_CONTROL, run_case, wait_for_precondition
from harness.numbered_track import ReliableSubscriberLog, start_track_process
from harness.wan_space import WanSpace


def check_repair():
    space = WanSpace()
    space.add_mesh("ab")
    space.start_sites()
    log = ReliableSubscriberLog(space.get_addresses("b"), space.get_credential("viewer", "b", "display"), ["a/cues"])
    publisher = start_track_process(space, "a", "cues")
    log.require_live_messages(50)
    publisher.send_signal(signal.SIGSTOP)
    wait_for_precondition(lambda: log.client.list_tracks() == [], "the withdrawal of the track")
    if not IS_CONTROL:
        second_publisher = start_track_process(space, "a", "cues")
        log.require_live_messages(150)
        second_publisher.kill()
        wait_for_precondition(lambda: log.client.list_tracks() == [], "the withdrawal of the second publisher")
    publisher.send_signal(signal.SIGCONT)
    log.require_live_messages(150)
    space.set_link("a", "b", 20, loss_ratio=1)
    time.sleep(2)
    space.set_link("a", "b", 20)
    log.require_live_messages(100)
    lost_count = log.count_lost_messages()
    return lost_count == 0, "no lost message", lost_count


run_case(check_repair)
