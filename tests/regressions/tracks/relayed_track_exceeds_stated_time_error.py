"""Only site c has a time source, and a track of a reaches it through b. Each link is 19 ms slower towards c.

Expected (tracks.h): each message's capture time is within its `capture_time_error_us` of the true one.
"""

import struct

from harness.case import IS_CONTROL, run_case, start_thread, wait_for_precondition
from harness.wan_space import WanSpace
from viewcast.tracks import TrackClient


def record_messages(client, messages):
    for message in client:
        messages.append(message)


def check_stated_error():
    space = WanSpace()
    space.add_mesh("abc")
    for site in "ab":
        space.sites[site]["time_keys"] = 'source = "none"'
    space.set_link("a", "c", loss_ratio=1)
    for source, destination in ("ab", "bc"):
        space.set_path(source, destination, 20 + (9 if IS_CONTROL else 19))
    space.start_sites()
    space.start_track("a", "motion")
    subscriber, messages = TrackClient(space.get_addresses("c"), space.get_credential("viewer", "c", "display")), []
    subscriber.set_subscriptions(["a/motion"])
    start_thread(record_messages, subscriber, messages)
    wait_for_precondition(lambda: len(messages) >= 250, "250 messages")
    message = messages[-1]
    error_us = abs(message.capture_time_us - struct.unpack("<q", message.payload)[0])
    return (
        error_us <= message.capture_time_error_us,
        f"an error within {message.capture_time_error_us} us",
        f"{error_us} us, with is_deadline_verified = {message.is_deadline_verified}",
    )


run_case(check_stated_error)
