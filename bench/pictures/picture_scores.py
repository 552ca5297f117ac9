"""Decodes what the cameras published, and compares each picture that a viewer showed with the true image of its tick.

Delivered layers are byte-identical and decodable, so each camera's stream is decoded once for all its viewers.
"""

import itertools
import math
import pickle
import statistics
import subprocess
from collections.abc import Callable

import depth_video
import numpy as np
from depth_video import Array
from picture_camera import VIDEO_ENCODERS, Camera, Payloads
from picture_viewer import Slot, ViewerRecord
from recordings import decode_picture

from viewcast import rgbd

# Returns the depths and colours of a tick and a layer count, at their own resolution.
Decoder = Callable[[int, int], tuple[Array, Array]]
# The mean squared errors of colour and of depth in millimetres, the mean absolute error of depth, and the share of
# the true points that are missing.
Errors = tuple[float, float, float, float]


def decode_video(payloads: Payloads, width: int) -> Decoder:
    command = "ffmpeg -v error -xerror -threads 1 -f h264 -i - -fps_mode passthrough -f rawvideo -"
    pictures = []
    for layer in payloads:
        data = subprocess.check_output(command.split(), input=b"".join(layer.values())) if layer else b""
        size = len(data) // max(1, len(layer))
        pictures.append({tick: data[index * size : (index + 1) * size] for index, tick in enumerate(layer)})
    widths = [width // depth_video.PREVIEW_DIVISOR, width]
    return lambda tick, count: depth_video.unpack_picture(pictures[count - 1][tick], widths[count - 1])


def decode_rgbd(payloads: Payloads, calibration: rgbd.Camera) -> Decoder:
    decoder = rgbd.Decoder()
    return lambda tick, count: decode_picture(decoder, [layer[tick] for layer in payloads[:count]], calibration)


def measure_errors(camera: Camera, slots: set[Slot]) -> dict[Slot, Errors]:
    """Compares the pixels that have a point in both the true and the shown picture."""
    payloads = pickle.loads(camera.output_path.read_bytes())
    height, width = camera.images[0][0].shape
    decode = (
        decode_video(payloads, width) if camera.encoder in VIDEO_ENCODERS else decode_rgbd(payloads, camera.calibration)
    )
    errors = {}
    for tick, shown_tick, layer_count in {(slot.tick, slot.shown_tick, slot.layer_count) for slot in slots}:
        true_depths, true_colors = camera.images[camera.get_image_index(tick)]
        depths, colors = (
            depth_video.enlarge_image(image, height // len(image)) for image in decode(shown_tick, layer_count)
        )
        mask = (depths > 0) & (true_depths > 0)
        depth_errors = depths[mask].astype(np.float32) - true_depths[mask]
        color_errors = colors[mask].astype(np.float32) - true_colors[mask]
        errors[tick, shown_tick, layer_count] = (
            float(np.sum(color_errors**2) / 3 / len(depth_errors)),
            float(np.mean(depth_errors**2)),
            float(np.mean(abs(depth_errors))),
            1 - len(depth_errors) / np.count_nonzero(true_depths),
        )
    return {slot: errors[slot.tick, slot.shown_tick, slot.layer_count] for slot in slots}


def count_layer_drops(slots: list[Slot]) -> int:
    ordered = sorted(slots, key=lambda slot: (slot.stream, slot.tick))
    return sum(
        (after.stream, after.tick) == (before.stream, before.tick + 1) and after.layer_count < before.layer_count
        for before, after in itertools.pairwise(ordered)
    )


def compute_scores(records: list[ViewerRecord], errors: dict[Slot, Errors], layer_count: int) -> dict[str, float]:
    """Each slot has the weight 1 / rank. A blank slot has no error, and counts toward blank_percent."""
    slots = [slot for record in records for slot in record.slots]
    shown = [slot for slot in slots if slot.layer_count > 0]
    color_mse, depth_mse, depth_error, missing_share = np.average(
        [errors[slot] for slot in shown], axis=0, weights=[1 / slot.rank for slot in shown]
    )
    sharp = [slot for slot in slots if (slot.layer_count, slot.shown_tick) == (layer_count, slot.tick)]
    total_weight = sum(1 / slot.rank for slot in slots)
    tick_count = sum(slot.rank == 1 for slot in slots)
    drop_count = sum(count_layer_drops(record.slots) for record in records)
    return {
        "color_mse": color_mse,
        "psnr_db": 10 * math.log10(255**2 / color_mse),
        "depth_rms_mm": math.sqrt(depth_mse),
        "depth_mean_mm": depth_error,
        "missing_point_percent": 100 * missing_share,
        "blank_percent": 100 - 100 * sum(1 / slot.rank for slot in shown) / total_weight,
        "held_percent": 100 * sum(1 / slot.rank for slot in shown if slot.shown_tick < slot.tick) / total_weight,
        "sharp_percent": 100 * sum(1 / slot.rank for slot in sharp) / total_weight,
        "rank_1_sharp_percent": 100 * sum(slot.rank == 1 for slot in sharp) / tick_count,
        "drops_per_minute": drop_count * 60 * depth_video.FRAMES_PER_SECOND / tick_count,
        "turn_to_sharp_ms": statistics.median([delay for record in records for delay in record.sharp_delays_ms] or [0]),
    }
