"""Recordings of persons, and the comparison of decoded images with them."""

import json
import math
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import numpy.typing as npt
from PIL import Image

from viewcast import Pose, rgbd

Array = npt.NDArray[Any]
# Depths in millimetres with 0 in the background, and RGB.
Picture = tuple[Array, Array]


@dataclass(frozen=True)
class Recording:
    camera: rgbd.Camera
    pictures: list[Picture]

    def compute_footprint_mm(self) -> float:
        """The width of a pixel at the persons' median depth."""
        depths = np.concatenate([depths[depths > 0] for depths, _ in self.pictures])
        return float(np.median(depths)) / self.camera.focal_length_pixels[0]


def read_recording(directory: Path) -> Recording:
    """Reads NAME.depth.png without a background, a registered NAME.color.png, and intrinsics.json (fx, fy, cx, cy)."""
    pictures = []
    for path in sorted(directory.glob("*.depth.png")):
        color_path = path.with_name(path.name.replace(".depth.", ".color."))
        pictures.append((np.array(Image.open(path), np.uint16), np.array(Image.open(color_path).convert("RGB"))))
    if not pictures:
        raise SystemExit(f"{directory} has no NAME.depth.png")
    height, width = pictures[0][0].shape
    fx, fy, cx, cy = map(json.loads((directory / "intrinsics.json").read_text()).get, ("fx", "fy", "cx", "cy"))
    return Recording(rgbd.Camera(width, height, Pose(position=(0, 0, 0)), (fx, fy), (cx, cy)), pictures)


def decode_picture(decoder: rgbd.Decoder, layers: list[bytes], camera: rgbd.Camera) -> Picture:
    """Resamples the decoded image to the pixels of `camera`, which encoded it, by the nearest neighbour."""
    image = decoder.decode_image(layers)

    def map_pixels(axis: int, pixel_count: int, scale: int) -> Array:
        ratio = image.camera.focal_length_pixels[axis] / camera.focal_length_pixels[axis]
        centers = (np.arange(pixel_count) - camera.principal_point_pixels[axis]) * ratio
        # A sample is the first pixel of its cell. The planes get a border of 1.
        indices = np.floor((centers + image.camera.principal_point_pixels[axis]) * scale + 0.01).astype(int)
        return (1 + indices).clip(0, (image.camera.width, image.camera.height)[axis] * scale + 1)

    def resample_plane(plane: Array, scale: int) -> Array:
        padded = np.pad(plane, [(1, 1), (1, 1), (0, 0)][: plane.ndim])
        return padded[map_pixels(1, camera.height, scale)][:, map_pixels(0, camera.width, scale)]

    colors = np.asarray(image.colors)[..., :3]
    return resample_plane(np.asarray(image.depths), 1), resample_plane(colors, image.color_scale)


def compute_psnr_db(squared_error: float) -> float:
    return 10 * math.log10(255**2 / squared_error)
