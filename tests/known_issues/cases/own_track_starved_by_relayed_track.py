"""lon relays a track from nyc to ber, which is 10 ms faster than their direct link. Then lon publishes its own track.

Expected (tracks.md): lon's track reaches the other sites, or its publisher gets VIEWCAST_ERROR_LIMIT.
"""

import collections
import time

from harness.case import IS_CONTROL, run_case, start_thread, wait_for_precondition
from harness.loopback_space import create_space, get_credential, start_delay_proxy, start_gateway
from viewcast.tracks import LimitError, TrackClient

PORTS = {"nyc": 7400, "lon": 7410, "ber": 7420}
DELAYS_MS = {("lon", "nyc"): 30, ("ber", "lon"): 10, ("ber", "nyc"): 50}


def create_client(site, name, **options):
    return TrackClient([f"127.0.0.1:{PORTS[site]}"], get_credential(site, name), **options)


def check_own_track():
    create_space(list(PORTS), tracks=["nyc/music", "lon/music"])
    peers = collections.defaultdict(str)
    for proxy_port, ((site, peer), delay_ms) in enumerate(DELAYS_MS.items(), 7500):
        start_delay_proxy(proxy_port, PORTS[peer], delay_ms)
        peers[site] += f'[[peers]]\nname = "{peer}"\naddresses = ["127.0.0.1:{proxy_port}"]\n'
    for site, port in PORTS.items():
        start_gateway(site, 0, f"127.0.0.1:{port}", tables=peers[site], uplink_mbps=80 if site == "lon" else 400)
    counts = collections.Counter()
    subscribers = {site: create_client(site, "viewer-display") for site in PORTS}

    def receive_messages(site):
        subscribers[site].set_subscriptions(["*/*"])
        for message in subscribers[site]:
            counts[message.track, site] += 1

    def publish_messages(site):
        publisher = create_client(site, "track-music", bits_per_second=1_800_000)
        while True:
            time.sleep(0.025)
            try:
                publisher.publish_message(bytes(4000))
                counts[site, "ok"] += 1
            except LimitError:
                counts[site, "limit"] += 1

    for site in PORTS:
        start_thread(receive_messages, site)
    time.sleep(4)
    if not IS_CONTROL:
        start_thread(publish_messages, "nyc")
        wait_for_precondition(lambda: counts["nyc/music", "ber"] > 120, "nyc's track at ber")
    start_thread(publish_messages, "lon")
    time.sleep(5)
    counts.clear()
    time.sleep(10)
    for site, subscriber in subscribers.items():
        print(site, [(info.track, info.state, info.route_delay_us) for info in subscriber.list_tracks() or []])
    delivered = {site: counts["lon/music", site] for site in ("nyc", "ber")}
    return (
        max(delivered.values()) >= 0.9 * counts["lon", "ok"],
        "deliveries at another site, or LimitError",
        f"{counts['lon', 'ok']} successful calls, {counts['lon', 'limit']} LimitError and the deliveries {delivered}",
    )


run_case(check_own_track, expected_failure="intermittent")
