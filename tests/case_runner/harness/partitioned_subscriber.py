"""A reliable subscriber at site b that is cut off from site a, while short-lived publishers run there."""

from harness.case import wait_for_precondition, wait_until
from harness.numbered_track import ReliableSubscriberLog
from harness.wan_space import WanSpace
from viewcast.tracks import TrackClient


def open_reliable_subscriber(space, site):
    return ReliableSubscriberLog(space.get_addresses(site), space.get_credential("viewer", site, "display"), ["a/*"])


def has_payload(log, payload):
    return any(event.payload == payload for event in log.events[:])


class PartitionedSubscriber:
    """Each site has one gateway. The partition starts in the constructor."""

    def __init__(self):
        self.space = WanSpace()
        self.space.add_mesh("ab")
        self.space.sites["a"]["http_keys"] = f'viewer_credential = "{self.space.get_credential("viewer", "a", "web")}"'
        self.space.start_sites()
        self.remote_log, self.local_log = (open_reliable_subscriber(self.space, site) for site in "ba")
        self.run_publisher("probe", b"before", self.remote_log)
        self.space.set_link("a", "b", 20, loss_ratio=1)
        wait_for_precondition(self.remote_log.client.list_unreachable_sites, "the partition")

    def run_publisher(self, track_name, payload, log):
        """The publisher exits once the subscriber of `log` has its only message."""
        with TrackClient(self.space.get_addresses("a"), self.space.get_credential("track", "a", track_name)) as client:
            client.publish_message(payload)
            wait_for_precondition(lambda: has_payload(log, payload), f"the message {payload}", 60)

    def check_message_count(self, track, expected_count):
        """Ends the partition. Returns the result of a case that expects each message of `track`, or a gap for it."""

        def count_messages():
            return sum(event.gap_message_count or 1 for event in self.remote_log.events[:] if event.track == track)

        self.space.set_link("a", "b", 20)
        self.run_publisher("probe", b"after", self.remote_log)
        wait_until(lambda: count_messages() == expected_count, 10)
        return count_messages() == expected_count, f"{expected_count} messages of {track}, or gaps", count_messages()
