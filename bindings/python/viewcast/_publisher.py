import ctypes
import os
import time
from collections.abc import Sequence
from dataclasses import dataclass

from . import _native, _structs
from ._client import Client, make_connection_options


@dataclass(frozen=True)
class PublisherStatus:
    is_connected: bool
    frames_per_second: float
    published_frame_count: int


def _borrow_payload(payload: bytes | bytearray | memoryview) -> tuple[bytes | ctypes.c_char_p, int]:
    """Returns a pointer and a size. Only a view that is read-only or not contiguous is copied."""
    if isinstance(payload, bytes):
        return payload, len(payload)
    view = memoryview(payload)
    if view.readonly or not view.c_contiguous or view.nbytes == 0:
        return view.tobytes(), view.nbytes
    return ctypes.c_char_p(ctypes.addressof(ctypes.c_char.from_buffer(view))), view.nbytes


class Publisher(Client):
    """Publishes the stream that a camera's credential names. `gateways` holds HOST:PORT of each gateway of its site."""

    def __init__(
        self, gateways: Sequence[str], credential: str | os.PathLike[str], *, frames_per_second: float = 0
    ) -> None:
        options = _structs.PublisherOptions(make_connection_options(gateways, credential), frames_per_second)
        super().__init__(_native.publisher_create, _native.publisher_destroy, options)

    def get_time_us(self) -> int:
        return _native.publisher_get_time_us(self._get_handle())

    def take_tick_us(self) -> int:
        """Returns the time of the next capture. Call it once per frame."""
        return _native.publisher_take_tick_us(self._get_handle())

    def wait_until(self, time_us: int) -> None:
        """Unlike the C function, this lets signal handlers run."""
        while (remaining_us := time_us - self.get_time_us()) > 0:
            time.sleep(remaining_us / 1e6)

    def take_keyframe_request(self) -> bool:
        """Whether the frame that is about to be encoded should be a key frame."""
        return _native.publisher_take_keyframe_request(self._get_handle())

    def publish_frame(
        self, payload: bytes | bytearray | memoryview, *, capture_time_us: int, is_keyframe: bool, tick_time_us: int = 0
    ) -> None:
        """Copies `payload` before it returns. For a NumPy array, pass `array.data`."""
        frame = _structs.OutgoingFrame(
            *_borrow_payload(payload),
            _native.check_integer("capture_time_us", capture_time_us, 1 << 63),
            _native.check_integer("tick_time_us", tick_time_us, 1 << 63),
            is_keyframe,
        )
        _native.check_result(_native.publisher_publish_frame(self._get_handle(), ctypes.byref(frame)))

    def get_connection_error(self) -> str | None:
        """Why no gateway has a session, or None if one has. The library keeps trying."""
        message = _native.publisher_get_connection_error(self._get_handle())
        return message and message.decode()

    def get_status(self) -> PublisherStatus:
        return PublisherStatus(**self._read_status(_native.publisher_get_status, _structs.PublisherStatus()))
