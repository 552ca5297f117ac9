"""Promise: a reliable subscriber gets each message, with `is_late` if it misses the deadline, or else a gap.

Sites a and b reach each other only through site c, over two links of 170 ms, so the route exceeds the deadline of
300 ms. The publisher keeps running, and no fault occurs. The control has links of 100 ms.
"""

from harness.case import IS_CONTROL, run_case, wait_for_precondition, wait_until
from harness.numbered_track import ReliableSubscriberLog, start_track_process
from harness.wan_space import WanSpace


def check_messages():
    space = WanSpace()
    space.add_mesh("abc", delay_ms=100 if IS_CONTROL else 170)
    space.set_link("a", "b", loss_ratio=1)
    space.start_sites()
    local_log, remote_log = (
        ReliableSubscriberLog(space.get_addresses(site), space.get_credential("viewer", site, "display"), ["a/cues"])
        for site in "ab"
    )
    start_track_process(space, "a", "cues")
    wait_for_precondition(remote_log.client.list_tracks, "the track in the list of site b")
    local_log.require_live_messages(100)
    wait_until(lambda: len(remote_log.events) >= 100, 15)
    actual = f"{len(remote_log.events)} of {len(local_log.events)}, with {remote_log.client.list_tracks()}"
    return len(remote_log.events) >= 100, "at least 100 messages or gaps", actual


run_case(check_messages)
