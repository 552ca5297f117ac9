"""30 reliable subscribers of one edge receive a track of 50 messages a second. The origin's gateway pauses for 10 s.

Expected (tracks.md, "crashes and shorter partitions lose nothing"): all catch up within 25 s. A subscriber that takes
over 50 s loses messages, because they leave the caches. The control has one subscriber.
"""

import signal
import time

from harness.bundled_space import format_site, start_bundled_gateway, write_bundles
from harness.case import (
    IS_CONTROL,
    VIEWCAST,
    run_case,
    run_viewcast,
    start_process,
    start_thread,
    wait_for_precondition,
    wait_until,
)
from viewcast.tracks import TrackClient

AUDIENCE_TABLES = """
[audience]
origins = ["hub"]
public = true
[[edge_sites]]
name = "eu"
edges = ["127.0.0.1:7500"]
uplink_mbps = 1000
viewers = ["foyer"]
"""
OUTAGE_S = 10


def publish_messages(capture_times_us):
    credential = "bundles/clients/nyc/track-poses/credential.pem"
    client = TrackClient(["127.0.0.1:7400"], credential, bits_per_second=128_000, messages_per_second=60)
    while True:
        client.publish_message(bytes(160), capture_time_us=(time_us := client.get_time_us()))
        capture_times_us.append(time_us)
        time.sleep(0.02)


def check_catch_up():
    run_viewcast("init", "space")
    write_bundles(format_site("nyc", [7400], 'tracks = ["poses"]') + format_site("hub", [7410]) + AUDIENCE_TABLES)
    start_bundled_gateway("nyc-gateway-0")
    origin = start_bundled_gateway("hub-gateway-0")
    start_process([VIEWCAST, "edge", "bundles/edges/eu-edge-0/edge.toml"], "edge.log")
    capture_times_us = []
    start_thread(publish_messages, capture_times_us)
    credential = "bundles/clients/eu/viewer-foyer/credential.pem"
    last_sequences = {TrackClient(["127.0.0.1:7500"], credential): 0 for _ in range(1 if IS_CONTROL else 30)}
    for subscriber in last_sequences:
        subscriber.set_reliable_subscriptions(["nyc/poses"])

    def count_subscribers_before(sequence):
        for subscriber in last_sequences:
            while (message := subscriber.poll_message()) and not message.gap:
                last_sequences[subscriber] = message.sequence
        return sum(last_sequence < sequence for last_sequence in last_sequences.values())

    wait_for_precondition(lambda: count_subscribers_before(100) == 0, "message 100 at every subscriber")
    origin.send_signal(signal.SIGSTOP)
    time.sleep(OUTAGE_S)
    origin.send_signal(signal.SIGCONT)
    end_sequence = len(capture_times_us)
    wait_until(lambda: count_subscribers_before(end_sequence) == 0, 25)
    behind_count = count_subscribers_before(end_sequence)
    return behind_count == 0, f"message {end_sequence} at every subscriber after 25 s", f"{behind_count} that lack it"


run_case(check_catch_up, expected_failure="intermittent")
