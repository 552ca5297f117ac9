"""Records a track of the site "a" across a fault, and checks that the file has every published message."""

import os
import re
import signal
import sys
import time
from pathlib import Path

from harness.case import VIEWCAST, start_process, wait_for_precondition, wait_until
from viewcast.tracks import TrackClient


def publish_messages(gateways, credential, payload_size, messages_per_second, message_count, age_us, stop_index):
    """Numbers the payloads. The process stops itself with SIGSTOP before the message stop_index."""
    rate_limit = messages_per_second * 21 // 20
    rates = {"bits_per_second": payload_size * 8 * rate_limit, "messages_per_second": rate_limit}
    client = TrackClient(gateways, credential, payload_format="raw", **rates)
    time.sleep(4)  # For the subscription to reach the publisher.
    for index in range(message_count):
        if index == stop_index:
            os.kill(os.getpid(), signal.SIGSTOP)
        payload = (b"<index %d>" % index).ljust(payload_size)
        client.publish_message(payload, capture_time_us=client.get_time_us() - age_us)
        os.write(1, b".")
        time.sleep(1 / messages_per_second)
    signal.pause()


class RecordedTrack:
    def __init__(self, space, site, payload_size, messages_per_second, duration_s, network=1, age_us=0, stop_index=-1):
        """Starts the space, a recorder at `site`, and the publisher. With network=2, the recorder is outside."""
        space.start_sites()
        options = ["--credential", space.get_credential("viewer", site, "recorder"), "--track", "a/data"]
        options += [word for address in space.get_addresses(site, network) for word in ("--gateway", address)]
        start_process([VIEWCAST, "record", "take.mcap", *options], "record.log")
        wait_for_precondition(lambda: "connected" in Path("record.log").read_text(), "the recorder's session")
        self.message_count = messages_per_second * duration_s
        connection = space.get_addresses("a"), space.get_credential("track", "a", "data")
        arguments = (*connection, payload_size, messages_per_second, self.message_count, age_us, stop_index)
        script = f"import {__name__}; {__name__}.publish_messages(*{arguments})"
        self.publisher = start_process([sys.executable, "-c", script], "publisher.log")

    def wait_for_publisher(self, message_count):
        log_path = Path("publisher.log")
        wait_for_precondition(lambda: log_path.read_text().startswith("." * message_count), "the publisher", 60)

    def count_missing_messages(self):
        return self.message_count - len(set(re.findall(rb"<index \d+>", Path("take.mcap").read_bytes())))

    def check_messages(self):
        """Returns the result of a case."""
        self.wait_for_publisher(self.message_count)
        wait_until(lambda: self.count_missing_messages() == 0, 30)
        missing_count = self.count_missing_messages()
        print(Path("record.log").read_text())
        return missing_count == 0, f"all {self.message_count} messages", f"{missing_count} missing"
