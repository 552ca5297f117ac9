"""A reliable subscriber polls at 30 Hz. Its track's route takes 20 ms, and the backup route 260 ms.

Expected: it gets each cue that is published 1.5 s after `air on`. The control publishes no cue while off the air.
"""

import time

from harness.case import IS_CONTROL, run_case, run_viewcast, start_thread, wait_for_precondition
from harness.wan_space import WanSpace
from viewcast.tracks import TrackClient

CUE_COUNT = 8


def poll_payloads(subscriber, payloads):
    while True:
        payloads.extend(message.payload for message in iter(subscriber.poll_message, None))
        time.sleep(1 / 30)


def check_cues():
    space = WanSpace()
    space.add_mesh("abc", delay_ms=130)
    space.set_link("a", "b", delay_ms=20)
    space.start_sites()
    publisher = TrackClient(space.get_addresses("a"), space.get_credential("track", "a", "cues"))
    subscriber = TrackClient(space.get_addresses("b"), space.get_credential("viewer", "b", "display"))
    subscriber.set_reliable_subscriptions(["a/cues"])
    payloads = []
    start_thread(poll_payloads, subscriber, payloads)
    time.sleep(8)
    publisher.publish_message(b"first")
    wait_for_precondition(lambda: payloads, "the first message")
    url = f"http://127.0.0.1:{space.get_http_port('a', 0)}"
    for _ in range(CUE_COUNT):
        run_viewcast("air", "off", url)
        if not IS_CONTROL:
            publisher.publish_message(b"withheld")
        time.sleep(0.3)
        run_viewcast("air", "on", url)
        time.sleep(1.5)
        publisher.publish_message(b"cue")
        time.sleep(0.5)
    return payloads.count(b"cue") == CUE_COUNT, f"{CUE_COUNT} cues", payloads.count(b"cue")


run_case(check_cues)
