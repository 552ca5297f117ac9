"""Outside subscribers fill the tracks' share of the uplink. The active gateway restarts while the site is off the air.

Expected: after `air on`, the same subscribers get the track. In the control, no gateway restarts.
"""

import signal
import time

from harness.case import IS_CONTROL, require_condition, run_case, run_viewcast
from harness.sized_tracks import start_sized_track
from harness.wan_space import WanSpace


def check_track_states():
    space = WanSpace()
    space.add_mesh("a", gateway_count=2, uplink_mbps=25)
    space.set_link("a", None, 20)
    space.start_sites()
    subscribers = []
    for _ in range(7):
        subscribers.append(space.open_subscriber("a", [], space.get_addresses("a", 2)).client)
        time.sleep(0.4)
    time.sleep(2)
    start_sized_track(space, "voice", 1000)
    for subscriber in reversed(subscribers):
        subscriber.set_subscriptions(["a/voice"])
        time.sleep(0.4)

    def list_states():
        return [track.state for subscriber in subscribers for track in subscriber.list_tracks()]

    expected_states = list_states()
    require_condition(set(expected_states) == {"available", "bandwidth"}, f"the states are {expected_states}")
    standby_url = f"http://127.0.0.1:{space.get_http_port('a', 1 - space.find_active_index('a'))}"
    run_viewcast("air", "off", standby_url)
    time.sleep(1)
    if not IS_CONTROL:
        space.restart_active_gateway("a", signal.SIGTERM, 0.2)
    time.sleep(3)
    run_viewcast("air", "on", standby_url)
    time.sleep(3)
    states = list_states()
    return states == expected_states, expected_states, states


run_case(check_track_states)
