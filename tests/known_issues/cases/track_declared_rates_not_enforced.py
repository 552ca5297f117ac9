"""One track declares 30 messages/s and sends 1,000. Another declares 8 kbit/s and sends 400 kbit/s.

Expected (tracks.h): each gets VIEWCAST_ERROR_LIMIT once it is more than 400 ms ahead of a declared rate.
"""

import time

from harness.case import IS_CONTROL, run_case, wait_for_precondition
from harness.loopback_space import create_space, get_credential, start_gateway
from viewcast.tracks import LimitError, TrackClient

GATEWAYS = ["127.0.0.1:7400"]
DURATION_S = 3


def measure_accepted_rate(name, messages_per_second, payload_size, declared_rates):
    with TrackClient(GATEWAYS, get_credential("nyc", f"track-{name}"), **declared_rates) as publisher:
        wait_for_precondition(lambda: publisher.get_connection_error() is None, "a connection")
        start_time, accepted_count = time.monotonic(), 0
        for index in range(messages_per_second * DURATION_S):
            time.sleep(max(0, start_time + index / messages_per_second - time.monotonic()))
            try:
                publisher.publish_message(bytes(payload_size))
                accepted_count += 1
            except LimitError:
                pass
    return accepted_count // DURATION_S


def check_rates():
    create_space(["nyc"], tracks=["nyc/first", "nyc/second"])
    start_gateway("nyc", 0, GATEWAYS[0])
    declared_rates = {"bits_per_second": 2_000_000, "messages_per_second": 30}
    message_rate = measure_accepted_rate("first", 30 if IS_CONTROL else 1000, 16, declared_rates)
    declared_rates = {"bits_per_second": 8000, "messages_per_second": 500}
    bit_rate = 8000 * measure_accepted_rate("second", 1 if IS_CONTROL else 50, 1000, declared_rates)
    return (
        message_rate <= 60 and bit_rate <= 16_000,
        "about 30 messages/s and 8000 bit/s to be accepted",
        f"{message_rate} messages/s and {bit_rate} bit/s",
    )


run_case(check_rates, expected_failure="intermittent")
