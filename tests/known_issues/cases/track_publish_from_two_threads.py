"""Python threads compute and call publish_message(payload) on one TrackClient, without a capture time and within its
rates.

Expected (sdk.md, "Any thread may call any method"): no call fails, since the binding itself chooses the capture time.
"""

import random
import sys
import threading
import time

import viewcast
from harness.case import IS_CONTROL, run_case, wait_for_precondition
from harness.loopback_space import create_space, get_credential, start_gateway
from viewcast.tracks import LimitError, TrackClient

GATEWAYS = ["127.0.0.1:7400"]


def check_errors():
    create_space(["nyc"], tracks=["nyc/skeleton"])
    start_gateway("nyc", 0, GATEWAYS[0])
    credential = get_credential("nyc", "track-skeleton")
    sys.setswitchinterval(0.0002)  # The value that sdk.md recommends.
    errors, successes = [], []
    with TrackClient(GATEWAYS, credential, bits_per_second=500_000, messages_per_second=500) as publisher:
        wait_for_precondition(lambda: publisher.get_connection_error() is None, "a connection")
        end_time = time.monotonic() + 15

        def publish_messages():
            while time.monotonic() < end_time:
                work_end_time = time.thread_time() + random.uniform(0.002, 0.006)
                while time.thread_time() < work_end_time:
                    pass
                try:
                    publisher.publish_message(b"joints")
                    successes.append(True)
                except LimitError:
                    pass
                except viewcast.InvalidArgumentError as error:
                    errors.append(str(error))

        threads = [threading.Thread(target=publish_messages) for _ in range(1 if IS_CONTROL else 4)]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
    if not successes:
        raise RuntimeError("no call succeeded")
    return not errors, "no error", f"{len(errors)} in {len(errors) + len(successes)} calls: {errors[:1]}"


run_case(check_errors, expected_failure="intermittent")
