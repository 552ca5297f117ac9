"""A publisher of an audio-like track, a live subscriber and a reliable one, on the public Python SDK."""

import itertools
import os
import select
import time

from viewcast.tracks import LimitError, TrackClient

from . import plan
from .records import Recorder, get_time_us, hash_payload, sleep_until
from .space import Space

_MESSAGE_SIZE = 150
_WAKE_PERIOD_S = 0.02
_CLOCK_PERIOD_US = 100_000


def run_track_publisher(space: Space, site: str) -> None:
    recorder = Recorder(space.directory, site, "track")
    track = f"{site}/{plan.TRACK_NAME}"
    with TrackClient(space.get_client_addresses(site), space.get_credential_path("track", track)) as publisher:
        for time_us in itertools.count(get_time_us(), plan.TRACK_PERIOD_US):
            payload = os.urandom(_MESSAGE_SIZE)
            sleep_until(time_us)
            recorder.append_record("message", time_us=time_us, track=track, digest=hash_payload(payload))
            try:
                publisher.publish_message(payload, capture_time_us=time_us)
            except LimitError as error:
                recorder.append_record("limit", time_us=time_us, track=track, error=str(error))


def _record_space_clock(subscriber: TrackClient, recorder: Recorder) -> None:
    """The machine's wall clock is true UTC. It is read between two readings of the monotonic clock."""
    clock = subscriber.get_space_clock()
    before_us, utc_us, after_us = get_time_us(), time.time_ns() // 1000, get_time_us()
    if clock:
        error_us = max(0, before_us + clock.offset_us - utc_us, utc_us - after_us - clock.offset_us)
        recorder.append_record("space_clock", time_us=before_us, error_us=error_us, error_bound_us=clock.error_us)


def _create_subscriber(space: Space, site: str) -> TrackClient:
    credential_path = space.get_credential_path("viewer", f"{site}/{plan.SUBSCRIBER_NAME}")
    return TrackClient(space.get_client_addresses(site), credential_path)


def run_reliable_subscriber(space: Space, site: str) -> None:
    recorder = Recorder(space.directory, site, "reliable-subscriber")
    with _create_subscriber(space, site) as subscriber:
        subscriber.set_reliable_subscriptions(["*/*"])
        recorder.append_record("subscribed", time_us=get_time_us())
        while True:
            time_us = get_time_us()
            if (message := subscriber.poll_message()) is None:
                select.select([subscriber], [], [], _WAKE_PERIOD_S)
                continue
            fields = {"time_us": time_us, "track": message.track, "sequence": message.sequence}
            if message.gap:
                recorder.append_record("gap", **fields, reason=message.gap, count=message.gap_message_count)
            else:
                recorder.append_record(
                    "message", **fields, digest=hash_payload(message.payload), is_late=message.is_late
                )


def run_track_subscriber(space: Space, site: str) -> None:
    recorder = Recorder(space.directory, site, "subscriber")
    with _create_subscriber(space, site) as subscriber:
        subscriber.set_subscriptions(["*/*"])
        next_clock_time_us = 0
        while True:
            time_us = get_time_us()
            if message := subscriber.poll_message():
                recorder.append_record(
                    "message",
                    time_us=time_us,
                    track=message.track,
                    digest=hash_payload(message.payload),
                    capture_time_us=message.capture_time_us,
                    error_bound_us=message.capture_time_error_us,
                    is_deadline_verified=message.is_deadline_verified,
                )
            elif time_us >= next_clock_time_us:
                next_clock_time_us = time_us + _CLOCK_PERIOD_US
                _record_space_clock(subscriber, recorder)
            else:
                select.select([subscriber], [], [], _WAKE_PERIOD_S)
