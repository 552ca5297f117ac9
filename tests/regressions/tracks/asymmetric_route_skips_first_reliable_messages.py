"""Promise: a reliable subscription covers every message that is captured from its call on.

An edge already carries a track. Its route from the origin takes 20 ms, and the route back 170 ms (control: 20 ms).
A spectator subscribes while its own line is down for 0.5 s, so the edge's cache decides where the subscription starts.
"""

import struct
import time

from harness.case import IS_CONTROL, run_case, wait_for_precondition
from harness.numbered_track import ReliableSubscriberLog
from harness.wan_edges import add_edge_site, start_edge
from harness.wan_space import WanSpace


def check_first_message():
    space = WanSpace()
    space.add_mesh("a")
    add_edge_site(space, "audience", 1)
    space.set_path("a", "audience", 20)
    space.set_path("audience", "a", 20 if IS_CONTROL else 170)
    space.set_link(None, "audience", 1, loss_ratio=1)
    space.start_sites("a")
    start_edge(space, "audience", 0, ["a"])
    space.start_track("a", "cues")
    credential = space.get_credential("viewer", "audience", "display")
    earlier_log = ReliableSubscriberLog(space.get_addresses("audience"), credential, ["a/cues"])
    earlier_log.require_live_messages(50)
    log = ReliableSubscriberLog(space.get_addresses("audience", 2), credential, ["a/cues"])
    subscription_time_us = log.client.get_time_us()
    time.sleep(0.5)
    space.set_link(None, "audience", 1)
    first_event = wait_for_precondition(lambda: log.events, "the first message or gap")[0]
    skipped_count = sum(
        event.sequence < first_event.sequence and struct.unpack("<q", event.payload)[0] > subscription_time_us
        for event in earlier_log.events[:]
    )
    return skipped_count == 0, "no skipped message", f"{skipped_count} skipped without a gap"


run_case(check_first_message)
