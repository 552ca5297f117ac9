"""Publish and receive audio and data tracks, and read the clock of the space. tracks.h documents each call."""

import ctypes
import os
import struct
import threading
import time
import weakref
from collections.abc import Iterator, Sequence
from ctypes import POINTER, byref, c_bool, c_char_p, c_int, c_int64, c_size_t, c_uint32, c_uint64, c_void_p
from dataclasses import dataclass

from . import _native, _structs
from ._client import Client, Handle, make_connection_options
from ._layout import Vector
from ._native import _blocking_library, _declare_function

__all__ = ["LimitError", "SpaceClock", "TrackClient", "TrackInfo", "TrackMessage", "encode_dancer_positions"]

_ERROR_LIMIT = -5
_UNKNOWN_TIME_US = -(1 << 63)
# How soon a waiting thread notices that another one closed the client.
_MAX_WAIT_S = 0.1

_create = _declare_function(
    "track_client_create_with_size", c_int, c_void_p, c_size_t, c_void_p, library=_blocking_library
)
_destroy = _declare_function("track_client_destroy", None, c_void_p, library=_blocking_library)
_flush = _declare_function("track_client_flush", c_int, c_void_p, library=_blocking_library)
_get_time_us = _declare_function("track_client_get_time_us", c_int64, c_void_p)
_get_space_clock = _declare_function("track_client_get_space_clock", c_int, c_void_p, c_void_p, c_void_p)
_publish_message = _declare_function(
    "track_client_publish_message_with_error", c_int, c_void_p, c_char_p, c_size_t, c_int64, c_int64
)
_set_subscriptions = _declare_function("track_client_set_subscriptions", c_int, c_void_p, c_void_p, c_size_t)
_set_reliable_subscriptions = _declare_function(
    "track_client_set_reliable_subscriptions", c_int, c_void_p, c_void_p, c_size_t
)
_list_unreachable_sites = _declare_function("track_client_list_unreachable_sites", c_int, c_void_p, c_void_p, c_void_p)
_list_tracks = _declare_function("track_client_list_tracks", c_int, c_void_p, c_void_p, c_void_p)
_get_state_name = _declare_function("get_track_state_name", c_char_p, c_int)
_get_gap_name = _declare_function("get_track_gap_name", c_char_p, c_int)
_poll = _declare_function("track_client_poll", c_int, c_void_p, c_void_p)
_wait = _declare_function("track_client_wait", c_int, c_void_p, c_int64, library=_blocking_library)
_get_file_descriptor = _declare_function("track_client_get_file_descriptor", c_int, c_void_p)
_get_connection_error = _declare_function("track_client_get_connection_error", c_char_p, c_void_p)


class _Options(ctypes.Structure):
    _fields_ = (
        ("connection", _structs.ConnectionOptions),
        ("format", c_char_p),
        ("bits_per_second", c_uint32),
        ("messages_per_second", c_uint32),
    )


class _Info(ctypes.Structure):
    _fields_ = (
        ("track", c_char_p),
        ("format", c_char_p),
        ("bits_per_second", c_uint32),
        ("messages_per_second", c_uint32),
        ("state", c_int),
        ("route_delay_us", c_int64),
        ("idle_report_time_us", c_int64),
        ("idle_report_epoch", c_uint64),
        ("idle_report_sequence", c_uint64),
        ("pending_message_count", c_uint64),
        ("complete_time_us", c_int64),
    )


class _Message(ctypes.Structure):
    _fields_ = (
        ("track", c_char_p),
        ("format", c_char_p),
        ("payload", c_void_p),
        ("payload_size", c_size_t),
        ("epoch", c_uint64),
        ("sequence", c_uint64),
        ("capture_time_us", c_int64),
        ("capture_time_error_us", c_int64),
        ("is_deadline_verified", c_bool),
        ("bits_per_second", c_uint32),
        ("messages_per_second", c_uint32),
        ("is_late", c_bool),
        ("gap", c_int),
        ("gap_message_count", c_uint64),
    )


class LimitError(_native.Error):
    """The track exceeds its declared rates, or the gateway has no room for it. A later message may succeed."""


@dataclass(frozen=True)
class SpaceClock:
    """UTC in microseconds is the library's time plus `offset_us`, within `error_us`."""

    offset_us: int
    error_us: int


@dataclass(frozen=True)
class TrackInfo:
    """`state` is "available", "bandwidth", "unreachable", "off_air" or "lossy".

    The last two fields describe a reliable subscription.
    """

    track: str
    format: str
    bits_per_second: int
    messages_per_second: int
    state: str
    route_delay_us: int
    pending_message_count: int = 0
    complete_time_us: int | None = None


@dataclass(frozen=True)
class TrackMessage:
    """A reliable subscription also yields gaps: `gap` is then "lost" or "withheld", and there is no payload."""

    track: str
    format: str
    payload: bytes
    epoch: int
    sequence: int
    capture_time_us: int
    capture_time_error_us: int
    is_deadline_verified: bool
    is_late: bool = False
    gap: str | None = None
    gap_message_count: int = 0


def encode_dancer_positions(positions: Sequence[Vector], *, is_stage_relative: bool = False) -> bytes:
    """Returns a payload for a site's track "dancers". Positions that are relative to the stage move with it."""
    return (b"STG1" if is_stage_relative else b"") + b"".join(struct.pack("<3f", *position) for position in positions)


class TrackClient(Client):
    """Publishes with a track's credential, and subscribes with a viewer's. A rate of 0 selects its default."""

    def __init__(
        self,
        gateways: Sequence[str],
        credential: str | os.PathLike[str],
        *,
        payload_format: str = "",
        bits_per_second: int = 0,
        messages_per_second: int = 0,
    ) -> None:
        options = _Options(
            make_connection_options(gateways, credential),
            _native.encode_string("payload_format", payload_format),
            _native.check_integer("bits_per_second", bits_per_second, 1 << 32),
            _native.check_integer("messages_per_second", messages_per_second, 1 << 32),
        )
        super().__init__(
            lambda pointer, _sizes, handle: _create(pointer, ctypes.sizeof(options), handle), _destroy, options
        )
        # A call invalidates the previous message or list, which another thread may be copying.
        self._result_lock = threading.Lock()
        # Default capture times must reach the library in the order in which they were read.
        self._publish_lock = threading.RLock()
        self._process_id = os.getpid()
        # It runs for a client that is never closed, at the latest at exit. Python then prints its error.
        self._final_flush = weakref.finalize(self, _flush_handle, self._get_handle(), self._process_id)

    def flush_messages(self) -> None:
        """Waits up to 3 s for a gateway. Raises Error if none knows of the last published messages."""
        _check_publish_result(_flush(self._get_handle()))

    def close(self) -> None:
        """Flushes the messages, and frees the client even if that raises Error. Later calls raise ValueError."""
        handle = self._handle
        super().close()
        # A finalizer cannot be called from a later exit handler.
        self._final_flush.detach()
        try:
            if handle is not None:
                _flush_handle(handle, self._process_id)
        except _native.Error as error:
            del handle
            raise error.with_traceback(None) from None  # Its frames would keep the handle alive.

    def __exit__(self, *exception: object) -> None:
        try:
            self.close()
        except _native.Error as error:
            if not isinstance(exception[1], Exception):
                raise
            exception[1].add_note(str(error))

    def get_time_us(self) -> int:
        return _get_time_us(self._get_handle())

    def get_space_clock(self) -> SpaceClock | None:
        """Returns None while no gateway with a time reference answers."""
        offset_us, error_us = c_int64(), c_int64()
        is_known = _native.check_result(_get_space_clock(self._get_handle(), byref(offset_us), byref(error_us)))
        return SpaceClock(offset_us.value, error_us.value) if is_known else None

    def publish_message(
        self,
        payload: bytes | bytearray | memoryview,
        *,
        capture_time_us: int | None = None,
        capture_time_error_us: int = 0,
    ) -> None:
        """The default capture time is the current time."""
        data = bytes(memoryview(payload))
        with self._publish_lock:
            time_us = self.get_time_us() if capture_time_us is None else capture_time_us
            _native.check_integer("capture_time_us", time_us, 1 << 63)
            error_us = _native.check_integer("capture_time_error_us", capture_time_error_us, 1 << 63)
            result = _publish_message(self._get_handle(), data, len(data), time_us, error_us)
        _check_publish_result(result)

    def set_subscriptions(self, tracks: Sequence[str]) -> None:
        """Each is SITE/NAME, where either part may be *."""
        names = _native.encode_strings("tracks", tracks)
        _native.check_result(_set_subscriptions(self._get_handle(), names, len(names)))

    def set_reliable_subscriptions(self, tracks: Sequence[str]) -> None:
        """As set_subscriptions, but each message is delivered however late it is, or is reported in a gap."""
        names = _native.encode_strings("tracks", tracks)
        _native.check_result(_set_reliable_subscriptions(self._get_handle(), names, len(names)))

    def list_tracks(self) -> list[TrackInfo] | None:
        """Returns None until a gateway has listed them."""
        handle, pointers, count = self._get_handle(), POINTER(POINTER(_Info))(), c_size_t()
        with self._result_lock:
            if not _native.check_result(_list_tracks(handle, byref(pointers), byref(count))):
                return None
            return [_copy_info(pointer.contents) for pointer in pointers[: count.value]]

    def list_unreachable_sites(self) -> list[str] | None:
        """Returns None until a gateway has listed the tracks."""
        handle, names, count = self._get_handle(), POINTER(c_char_p)(), c_size_t()
        with self._result_lock:
            if not _native.check_result(_list_unreachable_sites(handle, byref(names), byref(count))):
                return None
            return [name.decode() for name in names[: count.value]]

    def poll_message(self) -> TrackMessage | None:
        handle, pointer = self._get_handle(), POINTER(_Message)()
        with self._result_lock:
            return _copy_message(pointer.contents) if _native.check_result(_poll(handle, byref(pointer))) else None

    def wait_for_message(self, timeout_s: float = float("inf")) -> TrackMessage | None:
        """Returns None after `timeout_s`."""
        end_time_s = time.monotonic() + timeout_s
        while (message := self.poll_message()) is None and (remaining_s := end_time_s - time.monotonic()) > 0:
            _native.check_result(_wait(self._get_handle(), round(min(remaining_s, _MAX_WAIT_S) * 1e6)))
        return message

    def __iter__(self) -> Iterator[TrackMessage]:
        """Waits for each message in turn, until the client is closed."""
        return self._iterate_until_closed(self.wait_for_message)

    def fileno(self) -> int:
        """A descriptor that is readable while poll_message is due."""
        return _get_file_descriptor(self._get_handle())

    def get_connection_error(self) -> str | None:
        error = _get_connection_error(self._get_handle())
        return None if error is None else error.decode()


def _check_publish_result(result: int) -> None:
    if result == _ERROR_LIMIT:
        raise LimitError(_native.get_last_error().decode(errors="replace"))
    _native.check_result(result)


def _flush_handle(handle: Handle, process_id: int) -> None:
    # A forked child has no library thread that could send, and an older library lacks the function.
    if os.getpid() == process_id and hasattr(_blocking_library, "viewcast_track_client_flush"):
        _check_publish_result(_flush(handle))


def _copy_info(info: _Info) -> TrackInfo:
    state = _get_state_name(info.state).decode()
    rates = info.bits_per_second, info.messages_per_second
    progress = info.pending_message_count, None if info.complete_time_us == _UNKNOWN_TIME_US else info.complete_time_us
    return TrackInfo(info.track.decode(), info.format.decode(), *rates, state, info.route_delay_us, *progress)


def _copy_message(message: _Message) -> TrackMessage:
    return TrackMessage(
        message.track.decode(),
        message.format.decode(),
        ctypes.string_at(message.payload, message.payload_size),
        message.epoch,
        message.sequence,
        message.capture_time_us,
        message.capture_time_error_us,
        message.is_deadline_verified,
        message.is_late,
        _get_gap_name(message.gap).decode() if message.gap else None,
        message.gap_message_count,
    )
