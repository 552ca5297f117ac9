"""A track reaches syd through lon in 60 ms, with the direct 180 ms link as its backup. lon's gateway is killed and
restarted.

Expected (tracks.md): the two routes cover the crash. No link loses a packet, so no message may be lost.
"""

import collections
import itertools
import time

from harness.case import IS_CONTROL, run_case, start_thread, wait_for_precondition
from harness.loopback_space import create_space, get_credential, start_delay_proxy, start_gateway
from viewcast.tracks import TrackClient

PORTS = {"nyc": 7400, "lon": 7410, "syd": 7420}
DELAYS_MS = {("lon", "nyc"): 30, ("syd", "lon"): 30, ("syd", "nyc"): 80 if IS_CONTROL else 180}


def check_losses():
    create_space(list(PORTS), tracks=["nyc/cues"])
    peers = collections.defaultdict(str)
    for proxy_port, ((site, peer), delay_ms) in enumerate(DELAYS_MS.items(), 7500):
        start_delay_proxy(proxy_port, PORTS[peer], delay_ms)
        peers[site] += f'[[peers]]\nname = "{peer}"\naddresses = ["127.0.0.1:{proxy_port}"]\n'

    def start_site(site):
        return start_gateway(site, 0, f"127.0.0.1:{PORTS[site]}", tables=peers[site])

    gateways = {site: start_site(site) for site in PORTS}
    subscriber = TrackClient([f"127.0.0.1:{PORTS['syd']}"], get_credential("syd", "viewer-display"))
    subscriber.set_subscriptions(["nyc/cues"])
    publisher = TrackClient([f"127.0.0.1:{PORTS['nyc']}"], get_credential("nyc", "track-cues"), messages_per_second=110)
    messages = []

    def publish_messages():
        while True:
            publisher.publish_message(b"cue")
            time.sleep(0.01)

    def receive_messages():
        for message in subscriber:
            messages.append(message)

    for target in (publish_messages, receive_messages):
        start_thread(target)
    wait_for_precondition(lambda: len(messages) > 400, "messages")
    messages.clear()
    for _ in range(3):
        print(f"{subscriber.get_time_us() // 1000} ms: kill")
        gateways["lon"].kill()
        time.sleep(4)
        print(f"{subscriber.get_time_us() // 1000} ms: restart")
        gateways["lon"] = start_site("lon")
        time.sleep(6)
    gaps = {
        first.capture_time_us // 1000: second.sequence - first.sequence - 1
        for first, second in itertools.pairwise(list(messages))
        if second.sequence != first.sequence + 1
    }
    return not gaps, "no lost message in 3 restarts", f"{sum(gaps.values())} (time in ms: count): {gaps}"


run_case(check_losses, expected_failure="intermittent")
