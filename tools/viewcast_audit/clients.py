"""A camera and a viewer on the public Python SDK, which record with their own clock and their own hashes."""

import collections
import hashlib
import os
import random
import select

import viewcast

from . import plan
from .records import Recorder, get_time_us, sleep_until
from .space import Space

_MEAN_FRAME_SIZE = plan.STREAM_MBPS * 1_000_000 // 8 // plan.FRAMES_PER_SECOND
_KEYFRAME_INTERVAL = 30
_WAKE_PERIOD_US = 5000
_STALL_US = 20_000


def _hash_payload(payload: bytes) -> str:
    return hashlib.sha256(payload).hexdigest()[:24]


def run_camera(space: Space, stream: str) -> None:
    site, index = stream.split("/")
    recorder = Recorder(space.directory, site, f"camera-{index}")
    interval = _KEYFRAME_INTERVAL if int(index) == plan.INTER_CODED_CAMERA_INDEX else 1
    generator = random.Random(stream)
    frames_since_keyframe = interval
    with viewcast.Publisher(space.get_client_addresses(site), space.get_credential_path("camera", stream)) as publisher:
        while True:
            payload = os.urandom(int(_MEAN_FRAME_SIZE * generator.uniform(0.9, 1.1)))
            digest = _hash_payload(payload)
            tick_time_us = publisher.take_tick_us()
            sleep_until(tick_time_us)
            time_us = get_time_us()
            is_keyframe = publisher.take_keyframe_request() or frames_since_keyframe >= interval
            frames_since_keyframe = 1 if is_keyframe else frames_since_keyframe + 1
            recorder.append_record(
                "frame",
                time_us=time_us,
                tick_time_us=tick_time_us,
                stream=stream,
                digest=digest,
                is_keyframe=is_keyframe,
            )
            publisher.publish_frame(
                payload, capture_time_us=time_us, tick_time_us=tick_time_us, is_keyframe=is_keyframe
            )


def _record_event(recorder: Recorder, time_us: int, event: viewcast.Event) -> None:
    match event:
        case viewcast.ViewSent(view_id, ranking):
            recorder.append_record("view_sent", time_us=time_us, view_id=view_id, ranking=ranking)
        case viewcast.ViewAcked(view_id):
            recorder.append_record("view_acked", time_us=time_us, view_id=view_id)
        case viewcast.ViewRefused(view_id, reason):
            recorder.append_record("view_refused", time_us=time_us, view_id=view_id, reason=reason.name.lower())
        case viewcast.StreamStatus(stream, is_granted, reason):
            state = "granted" if is_granted else reason.name.lower()
            recorder.append_record("status", time_us=time_us, stream=stream, state=state)
        case viewcast.Instant(view_id, frames):
            digests = [[frame.stream, _hash_payload(frame.payload)] for frame in frames]
            recorder.append_record("instant", time_us=time_us, view_id=view_id, frames=digests)


def run_viewer(space: Space, name: str, run_plan: plan.Plan, start_time_us: int) -> None:
    """Sets each view once and never retries. An event's time is read just before the call that returns it."""
    site, member = name.split("/")
    recorder = Recorder(space.directory, site, f"viewer-{member}")
    views = collections.deque(run_plan.views[name])
    request_times_us: collections.deque[int] = collections.deque()
    with viewcast.Viewer(space.get_client_addresses(site), space.get_credential_path("viewer", name)) as viewer:
        previous_time_us = get_time_us()
        while (time_us := get_time_us()) < start_time_us + run_plan.duration_us:
            if time_us - previous_time_us > _STALL_US:
                recorder.append_record("stall", time_us=time_us, duration_us=time_us - previous_time_us)
            previous_time_us = time_us
            if views and start_time_us + views[0].time_us <= time_us:
                request_times_us.append(time_us)
                viewer.set_ranking(views.popleft().ranking)
            time_us = get_time_us()
            if (event := viewer.poll_event()) is None:
                select.select([viewer], [], [], _WAKE_PERIOD_US / 1e6)
            else:
                is_request = isinstance(event, viewcast.ViewSent)
                _record_event(recorder, request_times_us.popleft() if is_request else time_us, event)
        recorder.append_record("end", time_us=time_us)
