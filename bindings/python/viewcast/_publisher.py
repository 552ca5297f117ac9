import ctypes
import os
import time
from collections.abc import Sequence
from dataclasses import dataclass

from . import _native, _structs
from ._client import Client, make_connection_options
from ._events import Layer


@dataclass(frozen=True)
class PublisherStatus:
    is_connected: bool
    frames_per_second: float
    published_frame_count: int
    skipped_exposure_count: int
    sensor_frames_per_second: float
    publish_delay_us: int
    has_grid: bool
    is_replaced: bool
    requested_layer_count: int
    is_off_air: bool


@dataclass(frozen=True)
class LayerAdvice:
    """What the encoder of one layer should produce. Sizes are in bytes, and 0 means that no limit is known."""

    is_requested: bool
    target_bits_per_second: int
    max_frame_size: int
    max_keyframe_size: int


def _borrow_payload(payload: bytes | bytearray | memoryview, owners: list[object]) -> tuple[int | None, int]:
    """Returns an address, valid while `owners` lives, and a size. Copies only a read-only or non-contiguous view."""
    if not isinstance(payload, bytes):
        view = memoryview(payload)
        if not view.readonly and view.c_contiguous and view.nbytes > 0:
            owners.append(first_byte := ctypes.c_char.from_buffer(view))
            return ctypes.addressof(first_byte), view.nbytes
        payload = view.tobytes()
    owners.append(payload)
    return ctypes.cast(ctypes.c_char_p(payload), ctypes.c_void_p).value, len(payload)


class Publisher(Client):
    """Publishes the stream that a camera's credential names. `gateways` holds HOST:PORT of each gateway of its site."""

    def __init__(
        self,
        gateways: Sequence[str],
        credential: str | os.PathLike[str],
        *,
        frames_per_second: float = 0,
        sensor_frames_per_second: float = 0,
        max_tick_slew_ppm: float = 0,
        layer_utilities: Sequence[float] = (),
    ) -> None:
        options = _structs.PublisherOptions(
            make_connection_options(gateways, credential),
            frames_per_second,
            sensor_frames_per_second,
            max_tick_slew_ppm,
            (ctypes.c_double * len(layer_utilities))(*layer_utilities),
            len(layer_utilities),
        )
        super().__init__(_native.publisher_create_with_sizes, _native.publisher_destroy, options)

    def get_time_us(self) -> int:
        return _native.publisher_get_time_us(self._get_handle())

    def take_tick_us(self) -> int:
        """Returns the time of the next capture. Call it once per frame."""
        return _native.publisher_take_tick_us(self._get_handle())

    def wait_until(self, time_us: int) -> None:
        """Unlike the C function, this lets signal handlers run."""
        while (remaining_us := time_us - self.get_time_us()) > 0:
            time.sleep(remaining_us / 1e6)

    def select_exposure(self, capture_time_us: int) -> bool:
        """Whether an exposure of a free-running sensor should be encoded and published. Call it for every exposure."""
        is_selected = ctypes.c_bool()
        time_us = _native.check_integer("capture_time_us", capture_time_us, 1 << 63)
        _native.check_result(_native.publisher_select_exposure(self._get_handle(), time_us, ctypes.byref(is_selected)))
        return is_selected.value

    def set_lookahead(self, lookahead_us: int) -> None:
        """Declares that a picture may be this much older than its capture time, which delays `air on`."""
        duration_us = _native.check_integer("lookahead_us", lookahead_us, 1 << 63)
        _native.check_result(_native.publisher_set_lookahead(self._get_handle(), duration_us))

    def take_keyframe_request(self, layer_index: int | None = None) -> bool:
        """Whether the frame that is about to be encoded should be a key frame: in one layer, or by default in all."""
        if layer_index is None:
            return _native.publisher_take_keyframe_request(self._get_handle())
        index = _native.check_integer("layer_index", layer_index, 1 << 32)
        return _native.publisher_take_layer_keyframe_request(self._get_handle(), index)

    def get_layer_advice(self, layer_index: int) -> LayerAdvice:
        """Call it before encoding each frame."""
        advice = _structs.LayerAdvice()
        index = _native.check_integer("layer_index", layer_index, 1 << 32)
        _native.check_result(_native.publisher_get_layer_advice(self._get_handle(), index, ctypes.byref(advice)))
        return LayerAdvice(
            advice.is_requested, advice.target_bits_per_second, advice.max_frame_size, advice.max_keyframe_size
        )

    def publish_frame(
        self,
        payload: bytes | bytearray | memoryview,
        *,
        capture_time_us: int,
        is_keyframe: bool,
        tick_time_us: int = 0,
        upper_layers: Sequence[Layer] = (),
        capture_time_error_us: int = 0,
    ) -> None:
        """Copies `payload`, which is layer 0, and `upper_layers`. For a NumPy array, pass `array.data`."""
        owners: list[object] = []
        layers = [_structs.Layer(*_borrow_payload(layer.payload, owners), layer.is_keyframe) for layer in upper_layers]
        frame = _structs.OutgoingFrame(
            *_borrow_payload(payload, owners),
            _native.check_integer("capture_time_us", capture_time_us, 1 << 63),
            _native.check_integer("tick_time_us", tick_time_us, 1 << 63),
            is_keyframe,
            (_structs.Layer * len(layers))(*layers),
            len(layers),
            _native.check_integer("capture_time_error_us", capture_time_error_us, 1 << 63),
        )
        _native.check_result(_native.publisher_publish_frame(self._get_handle(), ctypes.byref(frame)))

    def get_connection_error(self) -> str | None:
        """Why no gateway has a session, or None if one has. The library keeps trying."""
        message = _native.publisher_get_connection_error(self._get_handle())
        return message and message.decode()

    def get_status(self) -> PublisherStatus:
        return PublisherStatus(**self._read_status(_native.publisher_get_status, _structs.PublisherStatus()))
