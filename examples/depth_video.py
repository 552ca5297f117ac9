"""Sends depth and colour images through x264 with a preview, and turns what a viewer receives into points.

Usage: depth_video.py camera CREDENTIAL GATEWAY[,GATEWAY] [IMAGE_DIRECTORY]
       depth_video.py viewer CREDENTIAL GATEWAY[,GATEWAY] STREAM POINTS.ply

IMAGE_DIRECTORY holds pairs of NAME.depth.png, in millimetres, and a registered NAME.color.jpg. Without it, the camera
films a moving ball. Both commands need the GStreamer plugin.
"""

import itertools
import signal
import sys
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import gi
import numpy as np
import numpy.typing as npt
from PIL import Image

gi.require_version("Gst", "1.0")
from gi.repository import Gst  # noqa: E402

Array = npt.NDArray[Any]

FRAMES_PER_SECOND = 15
FOCAL_LENGTH_PER_WIDTH = 585 / 640
MIN_DEPTH_MM = 400
DEPTH_STEP_MM = 4
MAX_SAMPLE = 1023
PREVIEW_DIVISOR = 4
RGB_TO_YUV = np.array([[0.299, -0.169, 0.5], [0.587, -0.331, -0.419], [0.114, 0.5, -0.081]], np.float32)
# No lookahead, no B-frames, and key frames only on request. viewcastsink lowers the rate and the buffer as advised.
X264 = "x264enc tune=zerolatency speed-preset=superfast option-string=scenecut=0:psy=0:aq-mode=0 key-int-max=1000000"
MAIN_OPTIONS = "bitrate=15000 vbv-buf-capacity=133"
PREVIEW_OPTIONS = "bitrate=1500 vbv-buf-capacity=133"


def enlarge_image(image: Array, factor: int) -> Array:
    return image.repeat(factor, axis=0).repeat(factor, axis=1)


def pack_picture(depths_mm: Array, colors: Array) -> bytes:
    """Returns a 10-bit 4:2:0 picture with the colours in its top half and the depths in the luma of its bottom half.

    The edge of a hole would ring, and decode as points in mid-air. So each hole is filled with the depth to its left,
    and the bottom half's U plane marks the blocks of 2 by 2 pixels that are valid.
    """
    height, width = depths_mm.shape
    samples = np.rint((depths_mm.astype(np.float32) - MIN_DEPTH_MM) / DEPTH_STEP_MM)
    is_valid = (samples >= 0) & (samples <= MAX_SAMPLE)
    source_indices = np.maximum.accumulate(np.arange(samples.size) * is_valid.ravel())
    mask = is_valid.reshape(height // 2, 2, width // 2, 2).all(axis=(1, 3))
    yuv = 4 * (colors.astype(np.float32) @ RGB_TO_YUV)
    chroma = 512 + (yuv[::2, ::2] + yuv[::2, 1::2] + yuv[1::2, ::2] + yuv[1::2, 1::2]) / 4
    planes = [
        yuv[..., 0],
        samples.ravel()[source_indices],
        chroma[..., 1],
        480 + 64 * mask,
        chroma[..., 2],
        np.full(mask.shape, 512),
    ]
    return np.concatenate(planes, axis=None).round().clip(0, MAX_SAMPLE).astype("<u2").tobytes()


def unpack_picture(picture: bytes, width: int) -> tuple[Array, Array]:
    """Inverts pack_picture, also for a preview. A depth of 0 is no point."""
    samples = np.frombuffer(picture, "<u2").astype(np.float32)
    luma, depths = samples[: samples.size * 2 // 3].reshape(2, -1, width)
    u, mask, v, _ = (enlarge_image(plane - 512, 2) for plane in samples[2 * luma.size :].reshape(4, -1, width // 2))
    colors = np.stack([luma, u, v], axis=-1) @ np.linalg.inv(4 * RGB_TO_YUV)
    return (MIN_DEPTH_MM + DEPTH_STEP_MM * depths) * (mask > 0), colors.round().clip(0, 255).astype(np.uint8)


def compute_points(depths_mm: Array) -> Array:
    """Positions in metres, for a camera at the origin that looks along -Z."""
    height, width = depths_mm.shape
    y, x = np.nonzero(depths_mm)
    focal_length = FOCAL_LENGTH_PER_WIDTH * width
    rays = np.stack([x + 0.5 - width / 2, height / 2 - y - 0.5, np.full(x.shape, -focal_length)], axis=-1)
    return rays * (depths_mm[y, x, None] / 1000 / focal_length)


def create_camera_pipeline(width: int, height: int, sink_options: str, encoder_options: tuple[str, str]) -> Any:
    """`encoder_options` are those of the preview and of the main layer."""
    if width % (4 * PREVIEW_DIVISOR) or height % (2 * PREVIEW_DIVISOR):
        sys.exit(f"the images have {width} by {height} pixels, expected multiples of 16 by 8")
    return Gst.parse_launch(
        f"viewcastsink name=sink layer-utilities=0.25,1 {sink_options} appsrc name=camera is-live=true format=time "
        f"leaky-type=downstream ! video/x-raw,format=I420_10LE,width={width},height={2 * height},"
        f"framerate={FRAMES_PER_SECOND}/1 ! tee name=pictures "
        # Averaging depths would put points between a dancer and the wall.
        "pictures. ! queue ! videoscale method=nearest-neighbour ! "
        f"video/x-raw,width={width // PREVIEW_DIVISOR},height={2 * height // PREVIEW_DIVISOR} ! "
        f"{X264} {encoder_options[0]} ! sink.sink_0 pictures. ! queue ! {X264} {encoder_options[1]} ! sink.sink_1"
    )


def push_picture(pipeline: Any, picture: bytes, capture_time_ns: int) -> None:
    """`capture_time_ns` is on CLOCK_MONOTONIC, which is also the pipeline's clock."""
    buffer = Gst.Buffer.new_wrapped(picture)
    buffer.pts = max(0, capture_time_ns - pipeline.get_base_time())
    pipeline.get_by_name("camera").emit("push-buffer", buffer)
    report_messages(pipeline)


def report_messages(pipeline: Any) -> None:
    while message := pipeline.get_bus().pop_filtered(Gst.MessageType.ERROR | Gst.MessageType.WARNING):
        if message.type == Gst.MessageType.ERROR:
            sys.exit(message.parse_error()[0].message)
        print(message.parse_warning()[0].message, file=sys.stderr)


def read_images(directory: Path) -> Iterator[tuple[Array, Array]]:
    for path in sorted(directory.glob("*.depth.png")) or sys.exit(f"{directory} has no NAME.depth.png"):
        color_path = path.with_name(path.name.replace(".depth.png", ".color.jpg"))
        yield np.array(Image.open(path), np.uint16), np.array(Image.open(color_path).convert("RGB"))


def film_ball() -> Iterator[tuple[Array, Array]]:
    y, x = np.mgrid[-240:240, -320:320]
    for angle in np.linspace(0, 2 * np.pi, 30, endpoint=False):
        bulge = np.sqrt(np.maximum(0, 120**2 - (x - 150 * np.cos(angle)) ** 2 - y**2))
        yield (2000 - 3 * bulge) * (bulge > 0), np.stack([130 + bulge, bulge / 2, 0 * bulge], axis=-1)


def run_camera(connection: str, images: Iterator[tuple[Array, Array]]) -> None:
    first_image = next(images)
    height, width = first_image[0].shape
    pipeline = create_camera_pipeline(width, height, connection, (PREVIEW_OPTIONS, MAIN_OPTIONS))
    pipeline.set_state(Gst.State.PLAYING)
    period_ns = 10**9 // FRAMES_PER_SECOND
    for depths_mm, colors in itertools.cycle(itertools.chain([first_image], images)):
        now_ns = time.monotonic_ns()
        time.sleep(-now_ns % period_ns / 1e9)  # A real sensor delivers the images and their exposure time here.
        push_picture(pipeline, pack_picture(depths_mm, colors), now_ns + -now_ns % period_ns)


def write_points(path: Path, positions: Array, colors: Array) -> None:
    points = np.empty(len(positions), [("position", "<f4", 3), ("color", "u1", 3)])
    points["position"], points["color"] = positions, colors
    fields = "".join(
        f"property {field}\n" for field in ["float x", "float y", "float z", "uchar red", "uchar green", "uchar blue"]
    )
    header = f"ply\nformat binary_little_endian 1.0\nelement vertex {len(points)}\n{fields}end_header\n"
    partial_path = Path(f"{path}.partial")
    partial_path.write_bytes(header.encode() + points.tobytes())
    partial_path.replace(path)


def run_viewer(connection: str, stream: str, output_path: Path) -> None:
    # A decoder with frame threads delays each picture by one period for every thread.
    pipeline = Gst.parse_launch(
        f'viewcastsrc {connection} streams="{stream}" ! h264parse ! avdec_h264 thread-type=slice ! '
        "appsink name=display sync=false max-buffers=1 drop=true"
    )
    pipeline.set_state(Gst.State.PLAYING)
    while True:
        report_messages(pipeline)
        if sample := pipeline.get_by_name("display").emit("try-pull-sample", Gst.SECOND // 10):
            buffer, width = sample.get_buffer(), sample.get_caps().get_structure(0).get_value("width")
            depths_mm, colors = unpack_picture(buffer.extract_dup(0, buffer.get_size()), width)
            write_points(output_path, compute_points(depths_mm), colors[depths_mm > 0])
            print(f"{stream}: {np.count_nonzero(depths_mm)} points from {width} columns", flush=True)


if __name__ == "__main__":
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    Gst.init(None)
    match sys.argv[1:]:
        case ["camera", credential, gateways, *directories] if len(directories) <= 1:
            source = read_images(Path(directories[0])) if directories else film_ball()
            run_camera(f'credential="{credential}" gateways="{gateways}"', source)
        case ["viewer", credential, gateways, stream_name, output_name]:
            run_viewer(f'credential="{credential}" gateways="{gateways}"', stream_name, Path(output_name))
        case _:
            sys.exit(__doc__)
