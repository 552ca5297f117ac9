"""Promise H3: no message is reported as lost that was never published.

A publisher ends without closing its client, as on SIGTERM. Its only gateway gets SIGTERM 1 s later, as when the
machine reboots, and both start again. The subscriber has every message. In the control the gateway stops after 4 s.
"""

import signal
import time

from harness.case import IS_CONTROL, run_case
from harness.numbered_track import ReliableSubscriberLog, start_track_process
from harness.wan_space import WanSpace


def check_gaps():
    space = WanSpace()
    space.add_mesh("ab", camera_count=0)
    space.start_sites()
    credential = space.get_credential("viewer", "b", "display")
    subscriber = ReliableSubscriberLog(space.get_addresses("b"), credential, ["a/music"])
    publisher = start_track_process(space, "a", "music")
    subscriber.require_live_messages(100)
    publisher.terminate()
    time.sleep(4 if IS_CONTROL else 1)
    space.restart_active_gateway("a", signal.SIGTERM, 0.2)
    start_track_process(space, "a", "music")
    subscriber.require_live_messages(150)
    lost_count = subscriber.count_lost_messages()
    return lost_count == 0, "no lost message", f"{lost_count} lost"


run_case(check_gaps)
