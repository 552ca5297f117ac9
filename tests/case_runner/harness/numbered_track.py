"""A track publisher in a process of its own, and a reliable subscriber that records its messages and gaps."""

import sys

from harness.case import start_process, start_thread, wait_for_precondition
from viewcast.tracks import TrackClient

PUBLISHER_SCRIPT = "import sys, harness.clients; harness.clients.publish_capture_times(sys.argv[2:], sys.argv[1])"


def start_track_process(space, site, name):
    """The process publishes 50 messages a second on the track `site`/`name` of the WanSpace `space`."""
    arguments = [space.get_credential("track", site, name), *space.get_addresses(site)]
    return start_process([sys.executable, "-c", PUBLISHER_SCRIPT, *arguments], f"{site}-{name}.log")


class ReliableSubscriberLog:
    """`events` holds the TrackMessage of each message and gap, in poll order."""

    def __init__(self, gateways, credential, tracks):
        self.client, self.events = TrackClient(gateways, credential), []
        self.client.set_reliable_subscriptions(tracks)
        start_thread(self._record_events)

    def _record_events(self):
        for event in self.client:
            self.events.append(event)

    def require_live_messages(self, message_count):
        """Waits for `message_count` further messages that are within their deadline."""
        start_index = len(self.events)
        wait_for_precondition(
            lambda: sum(not event.is_late for event in self.events[start_index:]) >= message_count,
            f"{message_count} messages within their deadline",
            30,
        )

    def count_lost_messages(self):
        return sum(event.gap_message_count for event in self.events[:] if event.gap == "lost")
