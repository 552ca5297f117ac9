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


class Cause(enum.Enum):
    """viewcast_cause tells which sites and delay each one refers to."""

    NONE = 0
    UPLINK_FULL = 1
    LINK_FULL = 2
    DOWNLINK_FULL = 3
    LAST_HOP_FULL = 4
    SITE_DOWN = 5
    PATH_TOO_LONG = 6
    SLOW_CAMERA = 7
    PATH_LOSSY = 8
    CLOCK_ERROR = 9
    CAMERA_OFFLINE = 10
    PHASE_GAP = 11
    OFF_AIR = 12
    NO_FRAMES = 13
    LATE_FRAMES = 14
    KEYFRAME_WAIT = 15
    LAYER_LIMIT = 16
    NOT_PERMITTED = 17
    BETWEEN_CAPTURES = 18
    FRAME_MISSING = 19
    MISSED_INSTANTS = 20
    CAMERA_STALLED = 21
    OUTSIDE_SHARE_FULL = 22
    CPU_FULL = 23

    @classmethod
    def _missing_(cls, value: object) -> "Cause":
        """A cause of a later library is described by RefusalDetail.message alone."""
        return cls.NONE


@dataclass(slots=True)
class RefusalDetail:
    """The cause behind a reason, and where it is. A site that is unused or unknown is empty."""

    cause: Cause
    site: str
    peer_site: str
    delay_us: int
    message: str
    delay_limit_us: int = 0
    capacity_bits_per_second: int = 0
    loss_percent: int = 0


@dataclass(slots=True)
class Layer:
    """A layer above layer 0. A received payload is bytes."""

    payload: bytes | bytearray | memoryview = field(repr=False)
    is_keyframe: bool


@dataclass(slots=True)
class Frame:
    """`payload` and `is_keyframe` describe layer 0. `upper_layers` holds the delivered layers from layer 1 on."""

    stream: str
    payload: bytes = field(repr=False)
    epoch: int
    sequence: int
    capture_time_us: int
    source_capture_time_us: int
    is_keyframe: bool
    upper_layers: list[Layer] = field(default_factory=list)
    published_layer_count: int = 1
    missing_layer: RefusalDetail | None = None
    """Why the next published layer is missing."""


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
    detail: RefusalDetail | None = field(default=None, compare=False)


@dataclass(slots=True)
class StreamStatus:
    """Precedes the instants that it affects."""

    stream: str
    is_granted: bool
    reason: Reason
    detail: RefusalDetail | None = field(default=None, compare=False)


@dataclass(slots=True)
class Instant:
    """Frames captured within 33 ms of each other, in rank order."""

    view_id: int
    frames: list[Frame]
    worst_case_spread_us: int = 0
    is_deadline_verified: bool = False
    is_window_verified: bool = False


Event = ViewSent | ViewAcked | ViewRefused | StreamStatus | Instant


def _copy_layer(layer: _structs.Layer) -> Layer:
    return Layer(ctypes.string_at(layer.payload, layer.payload_size), layer.is_keyframe)


def _copy_detail(pointer: "ctypes._Pointer[_structs.RefusalDetail]") -> RefusalDetail | None:
    if not pointer:
        return None
    detail = pointer.contents
    return RefusalDetail(
        Cause(detail.cause),
        detail.site.decode(),
        detail.peer_site.decode(),
        detail.delay_us,
        detail.message.decode(),
        detail.delay_limit_us,
        detail.capacity_bits_per_second,
        detail.loss_percent,
    )


def _copy_frame(frame: _structs.Frame) -> Frame:
    return Frame(
        frame.stream.decode(),
        ctypes.string_at(frame.payload, frame.payload_size),
        frame.epoch,
        frame.sequence,
        frame.capture_time_us,
        frame.source_capture_time_us,
        frame.is_keyframe,
        [_copy_layer(layer) for layer in frame.upper_layers[: frame.upper_layer_count]],
        frame.published_layer_count,
        _copy_detail(frame.missing_layer),
    )


def copy_event(event: _structs.Event) -> Event:
    match event.type:
        case 5:
            frames = [_copy_frame(frame) for frame in event.frames[: event.frame_count]]
            return Instant(
                event.view_id, frames, event.worst_case_spread_us, event.is_deadline_verified, event.is_window_verified
            )
        case 1:
            return ViewSent(event.view_id, [name.decode() for name in event.ranking[: event.ranking_length]])
        case 2:
            return ViewAcked(event.view_id)
        case 3:
            return ViewRefused(event.view_id, Reason(event.reason), _copy_detail(event.detail))
        case 4:
            return StreamStatus(
                event.stream.decode(), event.is_granted, Reason(event.reason), _copy_detail(event.detail)
            )
    raise _native.Error(f"event type = {event.type} is unknown; libviewcast is newer than these bindings")
