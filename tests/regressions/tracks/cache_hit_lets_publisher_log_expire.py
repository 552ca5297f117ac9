"""Promise: partitions under 60 s lose no reliable message, and a request keeps all later messages for another 65 s.

An edge loses its parent b for 20 s, requests the start of its backlog, and loses b again for 55 s. Site b has a live
subscriber, so its cache answers that request, and the publisher at site a learns nothing of it. During the first
partition, b also lacks a for 1 s (control: it does not), so only site a has those messages.
"""

import time

from harness.case import IS_CONTROL, run_case, wait_for_precondition
from harness.numbered_track import ReliableSubscriberLog
from harness.wan_edges import add_edge_site, start_edge
from harness.wan_space import WanSpace


def check_backlog():
    space = WanSpace()
    space.add_mesh("ab")
    add_edge_site(space, "audience", 1)
    space.start_sites("a", "b")
    start_edge(space, "audience", 0, ["b"])
    space.start_track("a", "cues")
    space.open_subscriber("b", ["a/cues"])
    credential = space.get_credential("viewer", "audience", "display")
    log = ReliableSubscriberLog(space.get_addresses("audience"), credential, ["a/cues"])
    log.require_live_messages(50)
    space.set_link("b", "audience", loss_ratio=1)
    time.sleep(7)
    space.set_link("a", "b", 20, loss_ratio=0 if IS_CONTROL else 1)
    time.sleep(1)
    space.set_link("a", "b", 20)
    time.sleep(12)
    event_count = len(log.events)
    space.set_link("b", "audience")
    wait_for_precondition(lambda: len(log.events) > event_count, "the first repaired message")
    space.set_link("b", "audience", loss_ratio=1)
    time.sleep(55)
    space.set_link("b", "audience")
    wait_for_precondition(lambda: len(log.events) > event_count + 500, "the messages of the first 10 s", 30)
    return log.count_lost_messages() == 0, "no lost message", log.count_lost_messages()


run_case(check_backlog)
