"""Usage: rgbd_bench.py DIRECTORY...

The sizes, picture quality, flicker and CPU times of the depth-plus-colour payload, through the Python module.
read_recording describes a directory. Errors are measured on the persons' pixels, against the sensor's own images.
"""

import math
import statistics
import sys
import time
from pathlib import Path

import numpy as np
from recordings import Array, Picture, Recording, compute_psnr_db, decode_picture, read_recording

from viewcast import rgbd

FRAME_SIZE_AT_1_MBPS = 1_000_000 // 8 // 15
EQUAL_QUALITY_DB = 35
VIEW_ANGLE_RADIANS = math.radians(30)
VIEW_STRIDE = 5
MAX_STATIC_COLOR_DEVIATION = 4
Frames = list[list[bytes]]


def encode_frames(recording: Recording, encoder: rgbd.Encoder) -> Frames:
    return [encoder.encode_studio_image(recording.camera, *picture) for picture in recording.pictures]


def decode_frames(recording: Recording, frames: Frames) -> list[Picture]:
    decoder = rgbd.Decoder()
    return [decode_picture(decoder, layers, recording.camera) for layers in frames]


def compute_size_kb(frames: Frames) -> float:
    return statistics.fmean(sum(map(len, layers)) for layers in frames) / 1000


def measure_errors(recording: Recording, pictures: list[Picture]) -> tuple[float, float]:
    """Returns the colours' PSNR, and the depths' RMS error in millimetres."""
    depth_errors, color_errors = [], []
    for (true_depths, true_colors), (depths, colors) in zip(recording.pictures, pictures, strict=True):
        mask = (true_depths > 0) & (depths > 0)
        depth_errors.append(depths[mask].astype(np.float32) - true_depths[mask])
        color_errors.append(colors[mask].astype(np.float32) - true_colors[mask])
    color_mse, depth_mse = (float(np.mean(np.concatenate(errors) ** 2)) for errors in (color_errors, depth_errors))
    return compute_psnr_db(color_mse), math.sqrt(depth_mse)


def describe_equal_quality(recording: Recording) -> str:
    """Searches for the smallest frames that have 35 dB and a depth error of one footprint."""
    footprint_mm = recording.compute_footprint_mm()
    quality, step_mm, results = 25, 5 * footprint_mm, []
    for _ in range(10):
        encoder = rgbd.Encoder(layer_count=1, color_quality=quality, depth_step_meters=step_mm / 1000)
        frames = encode_frames(recording, encoder)
        psnr_db, error_mm = measure_errors(recording, decode_frames(recording, frames))
        if psnr_db >= EQUAL_QUALITY_DB and error_mm <= footprint_mm:
            results.append((compute_size_kb(frames), psnr_db, error_mm))
        quality = min(90, math.ceil(quality * 2 ** ((EQUAL_QUALITY_DB - psnr_db) / 4)))
        step_mm = min(65, step_mm * (0.997 * footprint_mm / error_mm) ** 1.5)
    return "{:.2f} kB at {:.2f} dB and {:.2f} mm".format(*min(results))


def describe_fixed_rate(recording: Recording) -> str:
    encoder, decoder = rgbd.Encoder(layer_count=1), rgbd.Decoder()
    encoder.set_target_sizes([FRAME_SIZE_AT_1_MBPS])
    frames, times = [], []
    for picture in recording.pictures:
        start_time = time.thread_time()
        frames.append(encoder.encode_studio_image(recording.camera, *picture))
        encoded_time = time.thread_time()
        decoder.decode_image(frames[-1])
        times.append((encoded_time - start_time, time.thread_time() - encoded_time))
    pictures = decode_frames(recording, frames)
    psnr_db, error_mm = measure_errors(recording, pictures)
    encoding_ms, decoding_ms = 1000 * np.median(times, axis=0)
    return (
        f"{compute_size_kb(frames):.2f} kB, {psnr_db:.2f} dB, {error_mm:.2f} mm; "
        f"encoding {encoding_ms:.1f} ms, decoding {decoding_ms:.1f} ms{describe_flicker(recording, pictures)}"
    )


def describe_flicker(recording: Recording, pictures: list[Picture]) -> str:
    """The RMS change between consecutive frames, on the foreground that does not move, beside the sensor's own."""
    mask = np.all([depths > 0 for depths, _ in recording.pictures + pictures], axis=0)
    deviations = np.std([colors[mask] for _, colors in recording.pictures], axis=0).max(axis=1)
    mask[mask] = deviations < MAX_STATIC_COLOR_DEVIATION
    if len(pictures) < 20 or np.count_nonzero(mask) < 5000:
        return ""
    changes = [
        math.sqrt(np.mean(np.diff([picture[plane][mask].astype(np.float32) for picture in sequence], axis=0) ** 2))
        for plane in (1, 0)
        for sequence in (pictures, recording.pictures)
    ]
    return "; flicker {:.2f} levels (sensor {:.2f}), {:.1f} mm (sensor {:.1f})".format(*changes)


def render_view(picture: Picture, camera: rgbd.Camera, pivot_depth_mm: float) -> Array:
    """Draws points of 2 by 2 pixels, turned about a vertical axis. The background is -1."""
    depths, colors = picture
    fx, (cx, cy) = camera.focal_length_pixels[0], camera.principal_point_pixels
    rows, columns = np.nonzero(depths)
    z = depths[rows, columns].astype(np.float32)
    turned = ((columns - cx) / fx * z + 1j * (z - pivot_depth_mm)) * np.exp(1j * VIEW_ANGLE_RADIANS)
    turned_z = np.maximum(100, turned.imag + pivot_depth_mm)
    order = np.argsort(-turned_z, kind="stable")
    x = (fx * turned.real / turned_z + cx).astype(int)[order, None] + [0, 1, 0, 1]
    y = ((rows - cy) * z / turned_z + cy).astype(int)[order, None] + [0, 0, 1, 1]
    view = np.full(colors.shape, -1, np.float32)
    view[y.clip(0, camera.height - 1), x.clip(0, camera.width - 1)] = colors[rows, columns][order, None]
    return view


def measure_view_psnr_db(recording: Recording, pictures: list[Picture]) -> float:
    """Compares views from another direction on a grey background, so that depth errors count as well."""
    errors = []
    for truth, picture in zip(recording.pictures[::VIEW_STRIDE], pictures[::VIEW_STRIDE], strict=True):
        pivot_depth_mm = float(np.median(truth[0][truth[0] > 0]))
        views = np.array([render_view(source, recording.camera, pivot_depth_mm) for source in (truth, picture)])
        expected, actual = np.where(views < 0, 128, views)[:, (views[..., 0] >= 0).any(axis=0)]
        errors.append((expected - actual) ** 2)
    return compute_psnr_db(float(np.mean(np.concatenate(errors))))


def print_layers(recording: Recording) -> None:
    """A prefix's utility is its share of the view PSNR that the whole frame adds to a missing one."""
    frames = encode_frames(recording, rgbd.Encoder(layer_count=4))
    prefixes = [[layers[:count] for layers in frames] for count in range(1, 5)]
    sequences = [decode_frames(recording, prefix) for prefix in prefixes]
    view_psnrs_db = [measure_view_psnr_db(recording, pictures) for pictures in sequences]
    blank_db = measure_view_psnr_db(recording, [(0 * depths, colors) for depths, colors in recording.pictures])
    for prefix, pictures, view_db in zip(prefixes, sequences, view_psnrs_db, strict=True):
        psnr_db, error_mm = measure_errors(recording, pictures)
        print(
            f"  {len(prefix[0])} of 4 layers: {compute_size_kb(prefix):.2f} kB, {psnr_db:.1f} dB, {error_mm:.1f} mm; "
            f"view {view_db:.1f} dB, utility {(view_db - blank_db) / (view_psnrs_db[-1] - blank_db):.2f}"
            + describe_flicker(recording, pictures)
        )


def main() -> None:
    for directory in sys.argv[1:] or sys.exit(__doc__):
        recording = read_recording(Path(directory))
        print(f"{directory}: footprint {recording.compute_footprint_mm():.2f} mm")
        print("  equal quality:", describe_equal_quality(recording))
        print("  1 Mbps:", describe_fixed_rate(recording))
        print_layers(recording)


if __name__ == "__main__":
    main()
