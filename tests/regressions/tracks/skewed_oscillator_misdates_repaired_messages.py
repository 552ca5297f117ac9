"""Promise: a message's true capture time is at most capture_time_error_us from its capture_time_us.

Both sites have references of 0.1 ms. The oscillator of a reliable subscriber is 100 ppm fast (control: exact), which
its time daemon corrects. The link between the sites fails for 20 s, while the subscriber lists the tracks every 5 ms.
"""

import json
import os
import sys
import time
from pathlib import Path

from harness.case import IS_CONTROL, compile_shim, run_case, start_process, wait_for_precondition
from harness.wan_space import WanSpace

# Prints the true error, the stated error and is_late of each message.
SUBSCRIBER_SCRIPT = """
import json, struct, sys, time
from viewcast.tracks import TrackClient
client = TrackClient(sys.argv[2:], sys.argv[1])
client.set_reliable_subscriptions(["a/cues"])
while True:
    while message := client.poll_message():
        error_us = abs(message.capture_time_us - struct.unpack("<q", message.payload)[0])
        print(json.dumps([error_us, message.capture_time_error_us, message.is_late]), flush=True)
    client.list_tracks()
    time.sleep(0.005)
"""


def read_records():
    return [json.loads(line) for line in Path("subscriber.log").read_text().split("\n")[:-1]]


def check_capture_times():
    space = WanSpace()
    space.add_mesh("ab", time_keys="wall_clock_error_ms = 0.1")
    space.start_sites()
    space.start_track("a", "cues")
    shim = {"LD_PRELOAD": compile_shim("oscillator_skew"), "OSCILLATOR_SKEW_PPM": "0" if IS_CONTROL else "100"}
    arguments = [space.get_credential("viewer", "b", "display"), *space.get_addresses("b")]
    start_process([sys.executable, "-c", SUBSCRIBER_SCRIPT, *arguments], "subscriber.log", env=os.environ | shim)
    wait_for_precondition(lambda: len(read_records()) >= 100, "100 messages")
    space.set_link("a", "b", 20, loss_ratio=1)
    time.sleep(20)
    first_index = len(read_records())
    space.set_link("a", "b", 20)
    wait_for_precondition(lambda: len(read_records()) >= first_index + 100, "100 repaired messages")
    error_us, bound_us, _ = max(read_records()[first_index:], key=lambda record: record[0] - record[1])
    return error_us <= bound_us, f"an error within {bound_us} us", f"{error_us} us"


run_case(check_capture_times)
