"""Encode depth and colour images as the layered depth-plus-colour payload, and decode its layers to points.

These are bindings of libviewcast-rgbd, whose header rgbd.h documents each field. Encoding and decoding release the
interpreter lock. Images and points are buffers, such as NumPy's arrays; the module itself does not need NumPy.
"""

import ctypes
import threading
import weakref
from collections.abc import Sequence
from ctypes import byref, c_char_p, c_double, c_float, c_size_t, c_uint32, c_void_p
from dataclasses import dataclass
from typing import Any, Literal

from ._events import Frame, Layer
from ._layout import Pose, SiteLayout, Vector
from ._native import Error, InvalidArgumentError, check_integer
from ._publisher import Publisher

__all__ = [
    "Camera",
    "DecodedImage",
    "Decoder",
    "Encoder",
    "Extractor",
    "PointCloud",
    "locate_dancers",
    "publish_layers",
]

try:
    _library = ctypes.CDLL("libviewcast-rgbd.so.1")
except OSError as error:
    raise ImportError(f"{error}; it is installed next to libviewcast") from error
_library.viewcast_rgbd_get_last_error.restype = c_char_p
_library.viewcast_rgbd_encoder_get_depth_error_meters.restype = c_float
_library.viewcast_rgbd_encoder_get_layer_utilities.restype = c_size_t

_MAX_LAYER_COUNT = 4
_MAX_DANCER_COUNT = 64
_COLOR_FORMATS = ("rgb", "bgr", "rgba", "bgra")


class _Layers(ctypes.Structure):
    _fields_ = (
        ("payloads", c_void_p * _MAX_LAYER_COUNT),
        ("payload_sizes", c_size_t * _MAX_LAYER_COUNT),
        ("layer_count", c_size_t),
    )


class _Dancers(ctypes.Structure):
    _fields_ = (("positions", c_float * 3 * _MAX_DANCER_COUNT), ("dancer_count", c_size_t))


class _EncoderOptions(ctypes.Structure):
    _fields_ = (
        ("layer_count", c_uint32),
        ("color_quality", c_uint32),
        ("depth_step_meters", c_float),
        ("max_depth_meters", c_float),
    )


class _Image(ctypes.Structure):
    _fields_ = (
        ("width", c_uint32),
        ("height", c_uint32),
        ("depths", c_char_p),
        ("colors", c_char_p),
        ("color_format", c_uint32),
        ("depth_unit_meters", c_float),
        ("depth_stride", c_size_t),
        ("color_stride", c_size_t),
    )


class _DecodedImage(ctypes.Structure):
    _fields_ = (("camera", c_float * 19), ("image", _Image), ("color_scale", c_uint32))


class _PointCloud(ctypes.Structure):
    _fields_ = (
        ("positions", c_void_p),
        ("colors", c_void_p),
        ("point_count", c_size_t),
        ("point_spacing_meters", c_float),
    )


@dataclass(frozen=True)
class Camera:
    """A depth camera: its pose, and its intrinsics with OpenCV's conventions."""

    width: int
    height: int
    pose: Pose
    focal_length_pixels: Sequence[float]
    principal_point_pixels: Sequence[float]
    distortion: Sequence[float] = ()
    """k1, k2, p1, p2, k3, k4, k5, k6. Omitted ones are 0."""
    depth_unit_meters: float = 0.001
    color_format: Literal["rgb", "bgr", "rgba", "bgra"] = "rgb"


@dataclass(frozen=True)
class PointCloud:
    positions: memoryview
    """x, y and z of each point in the shared space, as float32: numpy.asarray(positions).reshape(-1, 3)."""
    colors: memoryview
    """Red, green and blue of each point, as uint8."""
    point_count: int
    point_spacing_meters: float


@dataclass(frozen=True)
class DecodedImage:
    """The foreground's bounding box, at the resolution of the decoded layers. The background is 0."""

    camera: Camera
    """Of this box and resolution. The pose is in the shared space."""
    depths: memoryview
    """camera.height rows of uint16."""
    colors: memoryview
    """Rows of RGBA pixels, with color_scale times the width and the height."""
    color_scale: int


def _check_result(result: int) -> None:
    if result < 0:
        error_type = InvalidArgumentError if result == -1 else Error
        raise error_type(_library.viewcast_rgbd_get_last_error().decode(errors="replace"))


def _convert_camera(camera: Camera) -> "ctypes.Array[c_float]":
    values: list[float] = []
    for name, field, lengths in (
        ("pose.orientation", camera.pose.orientation, [4]),
        ("pose.position", camera.pose.position, [3]),
        ("focal_length_pixels", camera.focal_length_pixels, [2]),
        ("principal_point_pixels", camera.principal_point_pixels, [2]),
        ("distortion", camera.distortion, [0, 4, 5, 8]),
    ):
        if len(field) not in lengths:
            raise InvalidArgumentError(f"{name} has {len(field)} values, expected {' or '.join(map(str, lengths))}")
        values += [*field, *[0] * (lengths[-1] - len(field))]
    return (c_float * len(values))(*values)


def _copy_image(name: str, image: Any, camera: Camera, item_format: str, pixel_size: int, scale: int = 1) -> bytes:
    view = memoryview(image)
    width, height = camera.width * scale, camera.height * scale
    is_byte_string = view.format == "B" and view.ndim == 1
    has_shape = view.ndim == 1 or (view.shape or ())[:2] == (height, width)
    has_size = view.nbytes == width * height * pixel_size
    if not (has_shape and has_size and (is_byte_string or view.format.lstrip("@=<") == item_format)):
        raise InvalidArgumentError(
            f"{name} has shape {view.shape} and item format {view.format!r}, expected {height} rows of "
            f"{width} pixels of {pixel_size} bytes, and item format {item_format!r}"
        )
    return view.tobytes()


def _copy_pixels(image: _Image, field: Any, size: int) -> memoryview:
    return memoryview(ctypes.string_at(c_void_p.from_buffer(image, field.offset), size))


def _convert_layers(payloads: Sequence[bytes | bytearray | memoryview]) -> _Layers:
    buffers = [bytes(memoryview(payload)) for payload in payloads[:_MAX_LAYER_COUNT]]
    addresses = tuple(ctypes.cast(c_char_p(buffer), c_void_p) for buffer in buffers)
    layers = _Layers(addresses, tuple(map(len, buffers)), len(payloads))
    layers.buffers = buffers  # The struct holds only their addresses.
    return layers


def _convert_depths(camera: Camera, depths: Any) -> _Image:
    return _Image(
        width=check_integer("width", camera.width, 1 << 32),
        height=check_integer("height", camera.height, 1 << 32),
        depths=_copy_image("depths", depths, camera, "H", 2),
        depth_unit_meters=camera.depth_unit_meters,
    )


class Extractor:
    """Removes everything but the dancers from one camera's depth images.

    The capture volume is a box in the coordinates of the camera's pose, and its bottom is the floor.
    """

    def __init__(self, *, volume_min_meters: Sequence[float] = (), volume_max_meters: Sequence[float] = ()) -> None:
        values = (*volume_min_meters, *volume_max_meters)
        for name, corner in (("volume_min_meters", volume_min_meters), ("volume_max_meters", volume_max_meters)):
            if values and len(corner) != 3:
                raise InvalidArgumentError(f"{name} has {len(corner)} values, expected 3 for a capture volume")
        options = (c_float * 6)(*values)
        self._handle = c_void_p()
        self._lock = threading.Lock()
        _check_result(_library.viewcast_rgbd_extractor_create(options, byref(self._handle)))
        weakref.finalize(self, _library.viewcast_rgbd_extractor_destroy, self._handle).atexit = False

    def learn_background(self, camera: Camera, depths: Any) -> None:
        """Adds an image of the empty room; about 30 show the sensor's noise."""
        image = _convert_depths(camera, depths)
        with self._lock:
            _check_result(_library.viewcast_rgbd_learn_background(self._handle, byref(image)))

    def extract_foreground(self, camera: Camera, depths: Any) -> memoryview:
        """Returns a copy of `depths` with 0 in the background, as camera.height rows of uint16."""
        image, foreground = _convert_depths(camera, depths), _Image()
        arguments = self._handle, _convert_camera(camera), byref(image), byref(foreground)
        with self._lock:
            _check_result(_library.viewcast_rgbd_extract_foreground(*arguments))
            result = _copy_pixels(foreground, _Image.depths, 2 * camera.width * camera.height)
        return result.cast("H", (int(camera.height), int(camera.width)))


class Encoder:
    """0 selects a default: 3 layers, a color_quality of up to 70, a depth step that follows it, and no depth limit."""

    def __init__(
        self, *, layer_count: int = 0, color_quality: int = 0, depth_step_meters: float = 0, max_depth_meters: float = 0
    ) -> None:
        options = _EncoderOptions(
            check_integer("layer_count", layer_count, 1 << 32),
            check_integer("color_quality", color_quality, 1 << 32),
            depth_step_meters,
            max_depth_meters,
        )
        self._handle = c_void_p()
        self._lock = threading.Lock()
        _check_result(_library.viewcast_rgbd_encoder_create(byref(options), byref(self._handle)))
        weakref.finalize(self, _library.viewcast_rgbd_encoder_destroy, self._handle).atexit = False

    def get_layer_utilities(self) -> list[float]:
        """The layer_utilities for the publisher."""
        utilities = (c_double * _MAX_LAYER_COUNT)()
        return utilities[: _library.viewcast_rgbd_encoder_get_layer_utilities(self._handle, utilities)]

    def set_target_sizes(self, target_sizes: Sequence[int]) -> None:
        """Later frames have one layer for each entry, of that many bytes at most. 0 sets no limit."""
        sizes = (c_size_t * len(target_sizes))(*(check_integer("target_sizes", size, 1 << 63) for size in target_sizes))
        with self._lock:
            _check_result(_library.viewcast_rgbd_encoder_set_target_sizes(self._handle, sizes, c_size_t(len(sizes))))

    def follow_advice(self, publisher: Publisher) -> None:
        """Sets the layers and their target sizes from the publisher's advice. Call it before encoding each frame."""
        status = publisher.get_status()
        sizes = []
        for advice in map(publisher.get_layer_advice, range(max(1, status.requested_layer_count))):
            mean_size = int(advice.target_bits_per_second / 8 / status.frames_per_second)
            sizes.append(min(filter(None, (mean_size, advice.max_keyframe_size)), default=0))
        self.set_target_sizes(sizes)

    def get_depth_error_meters(self) -> float:
        """The largest error of any depth in the last encoded frame. It decodes that frame."""
        with self._lock:
            return _library.viewcast_rgbd_encoder_get_depth_error_meters(self._handle)

    def encode_studio_image(self, camera: Camera, depths: Any, colors: Any, *, color_scale: int = 1) -> list[bytes]:
        """Returns the layers, each a key frame. The camera's pose is relative to the centre of its stage floor.

        `depths` is uint16. `colors` is registered to it, and has color_scale (1, 2 or 4) times its width and height.
        """
        scale = check_integer("color_scale", color_scale, 1 << 32)
        return self._encode_layers(_library.viewcast_rgbd_encode_studio_image, camera, depths, colors, scale)

    def encode_image(self, camera: Camera, depths: Any, colors: Any) -> list[bytes]:
        """As encode_studio_image, with a pose in the shared space. Its points do not move with the stage."""
        return self._encode_layers(_library.viewcast_rgbd_encode_image, camera, depths, colors)

    def _encode_layers(self, function: Any, camera: Camera, depths: Any, colors: Any, *color_scale: int) -> list[bytes]:
        if camera.color_format not in _COLOR_FORMATS:
            raise InvalidArgumentError(f"color_format = {camera.color_format!r}, expected one of {_COLOR_FORMATS}")
        image = _convert_depths(camera, depths)
        image.colors = _copy_image("colors", colors, camera, "B", len(camera.color_format), *color_scale)
        image.color_format = _COLOR_FORMATS.index(camera.color_format)
        layers = _Layers()
        with self._lock:
            _check_result(function(self._handle, _convert_camera(camera), byref(image), *color_scale, byref(layers)))
            return [
                ctypes.string_at(layers.payloads[index], layers.payload_sizes[index])
                for index in range(layers.layer_count)
            ]


def publish_layers(
    publisher: Publisher, payloads: Sequence[bytes], *, capture_time_us: int, tick_time_us: int = 0
) -> None:
    """Publishes the result of Encoder.encode_studio_image."""
    publisher.publish_frame(
        payloads[0],
        capture_time_us=capture_time_us,
        tick_time_us=tick_time_us,
        is_keyframe=True,
        upper_layers=[Layer(payload, True) for payload in payloads[1:]],
    )


def locate_dancers(frames: Sequence[Sequence[bytes]], floor_height_meters: float = 0) -> list[Vector]:
    """Returns floor positions, as the poses are. `frames` holds the layers of one simultaneous frame of each camera."""
    payloads = [bytes(memoryview(layers[0])) for layers in frames]
    array = (_Layers * len(payloads))(
        *(_Layers((ctypes.cast(c_char_p(payload), c_void_p),), (len(payload),), 1) for payload in payloads)
    )
    dancers = _Dancers()
    arguments = array, c_size_t(len(array)), c_float(floor_height_meters), byref(dancers)
    _check_result(_library.viewcast_rgbd_locate_dancers(*arguments))
    return [(x, y, z) for x, y, z in dancers.positions[: dancers.dancer_count]]


class Decoder:
    def __init__(self) -> None:
        self._handle = c_void_p()
        self._lock = threading.Lock()
        _check_result(_library.viewcast_rgbd_decoder_create(byref(self._handle)))
        weakref.finalize(self, _library.viewcast_rgbd_decoder_destroy, self._handle).atexit = False

    def decode_frame(self, frame: Frame, layout: Sequence[SiteLayout] = ()) -> PointCloud:
        """`layout` is Viewer.get_layout(), which places the frame's studio. Without it the studio is at the origin."""
        site_name = frame.stream.partition("/")[0].lower()
        site = next((site for site in layout if site.site_name.lower() == site_name), None)
        return self.decode_layers([frame.payload, *(layer.payload for layer in frame.upper_layers)], site)

    def _set_stage(self, site: SiteLayout | None) -> None:
        position, yaw_radians = (site.stage, site.stage_yaw_radians) if site else ((0, 0, 0), 0.0)
        arguments = self._handle, (c_float * 3)(*position), c_float(yaw_radians)
        _check_result(_library.viewcast_rgbd_decoder_set_stage(*arguments))

    def decode_image(
        self, payloads: Sequence[bytes | bytearray | memoryview], site: SiteLayout | None = None
    ) -> DecodedImage:
        """As decode_layers, but to images, which keep the colours' full resolution."""
        layers, result = _convert_layers(payloads), _DecodedImage()
        with self._lock:
            self._set_stage(site)
            _check_result(_library.viewcast_rgbd_decode_image(self._handle, byref(layers), byref(result)))
            image, scale = result.image, result.color_scale
            depths = _copy_pixels(image, _Image.depths, 2 * image.width * image.height)
            colors = _copy_pixels(image, _Image.colors, 4 * image.width * image.height * scale**2)
        values: Any = tuple(result.camera)
        pose = Pose(position=values[4:7], orientation=values[:4])
        intrinsics = values[7:9], values[9:11], values[11:]
        return DecodedImage(
            Camera(image.width, image.height, pose, *intrinsics, image.depth_unit_meters, "rgba"),
            depths.cast("H", (image.height, image.width)),
            colors.cast("B", (image.height * scale, image.width * scale, 4)),
            scale,
        )

    def decode_layers(
        self, payloads: Sequence[bytes | bytearray | memoryview], site: SiteLayout | None = None
    ) -> PointCloud:
        """Decodes the first layers of one frame of `site`. Raises InvalidArgumentError for a malformed payload."""
        layers, cloud = _convert_layers(payloads), _PointCloud()
        with self._lock:
            self._set_stage(site)
            _check_result(_library.viewcast_rgbd_decode_layers(self._handle, byref(layers), byref(cloud)))
            positions = ctypes.string_at(cloud.positions, 3 * ctypes.sizeof(c_float) * cloud.point_count)
            colors = ctypes.string_at(cloud.colors, 3 * cloud.point_count)
        return PointCloud(
            memoryview(positions).cast("f"), memoryview(colors), cloud.point_count, cloud.point_spacing_meters
        )
