"""A camera and a viewer on the public Python SDK, which record with their own clock and their own hashes."""

import collections
import itertools
import os
import random
import select
from collections.abc import Iterator

import viewcast

from . import plan
from .records import Recorder, get_time_us, hash_payload, sleep_until
from .space import Space

_MEAN_FRAME_SIZE = plan.STREAM_MBPS * 1_000_000 // 8 // plan.FRAMES_PER_SECOND
_KEYFRAME_INTERVAL = 30
_WAKE_PERIOD_US = 5000
_STALL_US = 20_000


def _hash_layers(layers: list[viewcast.Layer], capture_time_us: int, published_layer_count: int) -> list[str]:
    return [hash_payload(layer.payload, layer.is_keyframe, capture_time_us, published_layer_count) for layer in layers]


def _trigger_captures(publisher: viewcast.Publisher) -> Iterator[tuple[int, int]]:
    """Yields the capture time and the tick of each frame, when it is ready to be published."""
    while True:
        tick_time_us = publisher.take_tick_us()
        sleep_until(tick_time_us)
        yield get_time_us(), tick_time_us


def _select_exposures(publisher: viewcast.Publisher, period_us: float, phase: float) -> Iterator[tuple[int, int]]:
    """As _trigger_captures, for a free-running sensor. `phase` is a share of `period_us`."""
    for index in itertools.count(int(get_time_us() / period_us)):
        time_us = round((index + phase) * period_us)
        sleep_until(time_us + plan.RIG_PUBLISH_DELAY_US)
        if publisher.select_exposure(time_us):
            yield time_us, 0


def _encode_layer(
    publisher: viewcast.Publisher, layer_index: int, size_share: float, keyframe_interval: int, generator: random.Random
) -> Iterator[viewcast.Layer]:
    frames_since_keyframe = keyframe_interval
    while True:
        is_keyframe = publisher.take_keyframe_request(layer_index) or frames_since_keyframe >= keyframe_interval
        frames_since_keyframe = 1 if is_keyframe else frames_since_keyframe + 1
        yield viewcast.Layer(os.urandom(int(_MEAN_FRAME_SIZE * size_share * generator.uniform(0.9, 1.1))), is_keyframe)


def run_camera(space: Space, stream: str, run_plan: plan.Plan) -> None:
    site, index = stream.split("/")
    recorder = Recorder(space.directory, site, f"camera-{index}")
    interval = _KEYFRAME_INTERVAL if int(index) == plan.INTER_CODED_CAMERA_INDEX else 1
    shares, utilities = (plan.LAYER_SIZE_SHARES, plan.LAYER_UTILITIES) if run_plan.is_field else ((1.0,), ())
    addresses, credential_path = space.get_client_addresses(site), space.get_credential_path("camera", stream)
    with viewcast.Publisher(addresses, credential_path, layer_utilities=utilities) as publisher:
        generator = run_plan.make_generator(stream)
        encoders = [
            _encode_layer(publisher, layer_index, share * run_plan.rate_scale, interval, generator)
            for layer_index, share in enumerate(shares)
        ]
        captures = _trigger_captures(publisher)
        if run_plan.is_field and site in plan.SENSOR_FRAMES_PER_SECOND:
            period_us = plan.SECOND_US / plan.SENSOR_FRAMES_PER_SECOND[site]
            captures = _select_exposures(publisher, period_us, run_plan.make_generator(f"{site} phase").random())
        for time_us, tick_time_us in captures:
            layers = [next(encoder) for encoder in encoders]
            recorder.append_record(
                "frame",
                time_us=time_us,
                tick_time_us=tick_time_us or time_us,
                stream=stream,
                digests=_hash_layers(layers, time_us, len(layers)),
                keyframe_flags=[layer.is_keyframe for layer in layers],
            )
            publisher.publish_frame(
                layers[0].payload,
                capture_time_us=time_us,
                tick_time_us=tick_time_us,
                is_keyframe=layers[0].is_keyframe,
                upper_layers=layers[1:],
            )


def _describe_frame(frame: viewcast.Frame) -> list[str]:
    """Returns the stream, followed by the digest of each delivered layer."""
    layers = [viewcast.Layer(frame.payload, frame.is_keyframe), *frame.upper_layers]
    return [frame.stream, *_hash_layers(layers, frame.source_capture_time_us, frame.published_layer_count)]


def _record_event(recorder: Recorder, time_us: int, event: viewcast.Event) -> None:
    match event:
        case viewcast.ViewSent(view_id, ranking):
            recorder.append_record("view_sent", time_us=time_us, view_id=view_id, ranking=ranking)
        case viewcast.ViewAcked(view_id):
            recorder.append_record("view_acked", time_us=time_us, view_id=view_id)
        case viewcast.ViewRefused(view_id, reason):
            recorder.append_record("view_refused", time_us=time_us, view_id=view_id, reason=reason.name.lower())
        case viewcast.StreamStatus(stream, is_granted, reason, detail):
            state = "granted" if is_granted else reason.name.lower()
            cause = [detail.cause.name.lower(), detail.site] if detail else ["none", ""]
            recorder.append_record("status", time_us=time_us, stream=stream, state=state, cause=cause)
        case viewcast.Instant(view_id, frames):
            recorder.append_record(
                "instant",
                time_us=time_us,
                view_id=view_id,
                frames=[_describe_frame(frame) for frame in frames],
                worst_case_spread_us=event.worst_case_spread_us,
                is_deadline_verified=event.is_deadline_verified,
                is_window_verified=event.is_window_verified,
            )


def run_viewer(space: Space, name: str, run_plan: plan.Plan, start_time_us: int) -> None:
    """Sets each view once and never retries. An event's time is read just before the call that returns it."""
    site = plan.get_site(name)
    recorder = Recorder(space.directory, plan.get_host_site(name), f"viewer-{name.replace('/', '-')}")
    views = collections.deque(run_plan.views[name])
    request_times_us: collections.deque[int] = collections.deque()
    options = run_plan.get_viewer_options(name)
    with viewcast.Viewer(
        space.get_client_addresses(site),
        space.get_credential_path("viewer", name),
        sync_scope="site" if options.has_site_scope else "space",
        accepts_partial_frames=options.accepts_partial_frames,
    ) as viewer:
        for stream, max_layer_count in options.layer_limits.items():
            viewer.set_layer_limit(stream, max_layer_count)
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
