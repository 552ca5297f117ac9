"""Clients that record their events, and commands that several topologies use."""

import collections
import itertools
import json
import os
import struct
import time
from pathlib import Path

import viewcast
from harness.case import VIEWCAST, run_command, run_viewcast, start_thread, wait_for_precondition
from viewcast.tracks import TrackClient

FrameRecord = collections.namedtuple("FrameRecord", "time layer_count sequence missing_layer")
Refusal = collections.namedtuple("Refusal", "start_time end_time reason cause detail")


def make_camera_command(credential, addresses, frame_size):
    """Returns a `viewcast camera` command that repeats one frame of `frame_size` bytes."""
    path = Path(f"frame-{frame_size}")
    if not path.exists():
        path.write_bytes(os.urandom(frame_size))
    gateway_options = [word for address in addresses for word in ("--gateway", address)]
    input_options = ["--input", path, "--format", "files", "--loop"]
    return [VIEWCAST, "camera", *gateway_options, "--credential", credential, *input_options]


def publish_capture_times(gateways, credential):
    """Publishes 50 messages a second for good. Each payload is the message's capture time."""
    client = TrackClient(gateways, credential, payload_format="raw", bits_per_second=40_000, messages_per_second=60)
    while True:
        time_us = client.get_time_us()
        client.publish_message(struct.pack("<q", time_us), capture_time_us=time_us)
        time.sleep(0.02)


def read_status(http_port):
    return json.loads(run_viewcast("status", f"http://127.0.0.1:{http_port}", "--json").stdout)


def read_picture_widths(path):
    result = run_command("ffprobe", "-v", "error", "-show_entries", "frame=width", "-of", "default=nw=1:nk=1", path)
    return list(map(int, result.stdout.split()))


def get_cause_name(status):
    return status.detail.cause.name.lower() if status.detail else "none"


class ViewerLog:
    """A viewer, and the record of its events. Times are those of time.monotonic()."""

    def __init__(self, gateways, credential, ranking=None, **options):
        self.viewer = viewcast.Viewer(gateways, credential, **options)
        self.frames, self.status_events = collections.defaultdict(list), collections.defaultdict(list)
        self.statuses, self.ranking = {}, []
        if ranking is not None:
            self.viewer.set_ranking(ranking)
        start_thread(self._record_events)

    def _record_events(self):
        for event in self.viewer:
            now = time.monotonic()
            if isinstance(event, viewcast.Instant):
                for frame in event.frames:
                    record = FrameRecord(now, 1 + len(frame.upper_layers), frame.sequence, frame.missing_layer)
                    self.frames[frame.stream].append(record)
            elif isinstance(event, viewcast.ViewSent):
                self.ranking = event.ranking
            elif isinstance(event, viewcast.StreamStatus):
                self.status_events[event.stream].append((now, event))
                self.statuses[event.stream] = (
                    "granted" if event.is_granted else f"{event.reason.name.lower()}/{get_cause_name(event)}"
                )

    def count_frames(self, stream, duration_s, layer_count=1):
        """Counts the frames of the last `duration_s` that have at least `layer_count` layers."""
        start_time = time.monotonic() - duration_s
        return sum(frame.time >= start_time and frame.layer_count >= layer_count for frame in self.frames[stream][:])

    def require_frames(self, stream, frame_count=15):
        wait_for_precondition(lambda: len(self.frames[stream]) >= frame_count, f"{frame_count} frames of {stream}", 30)

    def check_recent_delivery(self, streams, layer_count=1):
        """Returns the result of a case that expects 90% of the frames of the last 10 s, at 15 frames a second."""
        counts = [self.count_frames(stream, 10, layer_count) for stream in streams]
        return min(counts) >= 135, f"135 of 150 frames of each of {streams}", f"{counts}, with {self.statuses}"

    def get_longest_gap_s(self, stream, start_time):
        frame_times = [frame.time for frame in self.frames[stream][:] if frame.time > start_time]
        pairs = itertools.pairwise([start_time, *frame_times, time.monotonic()])
        return round(max(second - first for first, second in pairs), 2)

    def list_refusals(self, stream, start_time=0):
        """Returns the refusals that lasted beyond `start_time`. One that still stands ends now."""
        pairs = itertools.pairwise([*self.status_events[stream], (time.monotonic(), None)])
        return [
            Refusal(status_time, end_time, status.reason.name.lower(), get_cause_name(status), status.detail)
            for (status_time, status), (end_time, _) in pairs
            if not status.is_granted and end_time > start_time
        ]


class SubscriberLog:
    """A subscriber to data tracks, and the (time, epoch, sequence) of each message."""

    def __init__(self, gateways, credential, tracks):
        self.client, self.messages = TrackClient(gateways, credential), collections.defaultdict(list)
        self.client.set_subscriptions(tracks)
        start_thread(self._record_messages)

    def _record_messages(self):
        for message in self.client:
            self.messages[message.track].append((time.monotonic(), message.epoch, message.sequence))
