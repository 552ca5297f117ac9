"""A viewer's events. They own their data, so they outlive later polls and the viewer."""

import ctypes
import enum
from dataclasses import dataclass, field

from . import _native, _structs


class Reason(enum.Enum):
    NONE = 0
    BANDWIDTH = 1
    UNREACHABLE = 2
    OFFLINE = 3
    UNSYNCHRONIZED = 4
    KEYFRAME = 5
    TIMEOUT = 6


@dataclass(slots=True)
class Frame:
    stream: str
    payload: bytes = field(repr=False)
    epoch: int
    sequence: int
    capture_time_us: int
    source_capture_time_us: int
    is_keyframe: bool


@dataclass(slots=True)
class ViewSent:
    """The ranking changed."""

    view_id: int
    ranking: list[str]


@dataclass(slots=True)
class ViewAcked:
    """This view and all earlier ones survive a gateway crash."""

    view_id: int


@dataclass(slots=True)
class ViewRefused:
    """The view did not take effect in time. It stays requested."""

    view_id: int
    reason: Reason


@dataclass(slots=True)
class StreamStatus:
    """Precedes the instants that it affects."""

    stream: str
    is_granted: bool
    reason: Reason


@dataclass(slots=True)
class Instant:
    """Frames captured within 33 ms of each other, in rank order."""

    view_id: int
    frames: list[Frame]


Event = ViewSent | ViewAcked | ViewRefused | StreamStatus | Instant


def _copy_frame(frame: _structs.Frame) -> Frame:
    return Frame(
        frame.stream.decode(),
        ctypes.string_at(frame.payload, frame.payload_size),
        frame.epoch,
        frame.sequence,
        frame.capture_time_us,
        frame.source_capture_time_us,
        frame.is_keyframe,
    )


def copy_event(event: _structs.Event) -> Event:
    match event.type:
        case 5:
            return Instant(event.view_id, [_copy_frame(frame) for frame in event.frames[: event.frame_count]])
        case 1:
            return ViewSent(event.view_id, [name.decode() for name in event.ranking[: event.ranking_length]])
        case 2:
            return ViewAcked(event.view_id)
        case 3:
            return ViewRefused(event.view_id, Reason(event.reason))
        case 4:
            return StreamStatus(event.stream.decode(), event.is_granted, Reason(event.reason))
    raise _native.Error(f"event type = {event.type} is unknown; libviewcast is newer than these bindings")
