"""Encodes one instant of a CMU Panoptic Kinect rig for web/bench/render_bench.ts.

The input directory has calibration.json (the data set's kcalibration file), and NNNNN.depth.png and NNNNN.color.png for
each sensor. The output directory receives each sensor's payload and its reference picture: the colours of its
foreground, without lens distortion, at REFERENCE_SCALE times the resolution of depth. It needs NumPy and OpenCV.
"""

import argparse
import json
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import cv2
import numpy as np

from viewcast import Pose, rgbd

Array = np.ndarray[Any, Any]

# The Kinect's colour camera has 2.9 times the focal length of its depth camera.
REFERENCE_SCALE = 3
VOLUME_MIN_METERS, VOLUME_MAX_METERS = (-1.1, 0.0, -1.1), (1.1, 2.0, 1.1)
FLOOR_THICKNESS_METERS = 0.03
# In depth pixels.
UNKNOWN_WIDTH = 4


@dataclass
class Sensor:
    calibration: dict[str, Any]
    depths: Array  # Millimetres.
    colors: Array
    to_stage: Array  # From OpenCV's camera frame.

    def get_matrix(self, scale: int = 1) -> Array:
        """Returns the intrinsics of the depth image, enlarged by `scale`."""
        offset = (scale - 1) / 2
        return np.array([[scale, 0, offset], [0, scale, offset], [0, 0, 1]]) @ self.calibration["K_depth"]

    def get_distortion(self) -> Array:
        return np.array(self.calibration["distCoeffs_depth"][:5])

    def compute_points(self, scale: int = 1) -> Array:
        """Returns the point of each pixel of the enlarged image, in the camera's frame."""
        depths = self.depths.repeat(scale, 0).repeat(scale, 1)[..., None] / 1000
        pixels = np.dstack(list(np.indices(depths.shape[:2], np.float32)[::-1])).reshape(-1, 1, 2)
        rays = cv2.undistortPoints(pixels, self.get_matrix(scale), self.get_distortion())
        return np.dstack([rays.reshape(*depths.shape[:2], 2) * depths, depths])

    def compute_stage_points(self) -> Array:
        return self.compute_points() @ self.to_stage[:3, :3].T + self.to_stage[:3, 3]

    def sample_colors(self, points: Array, scale: int) -> Array:
        to_color = np.array(self.calibration["M_color"]) @ np.linalg.inv(self.calibration["M_depth"])
        pixels = np.zeros((*points.shape[:2], 2), np.float32)
        is_valid = points[..., 2] > 0
        pixels[is_valid] = cv2.projectPoints(
            points[is_valid] @ to_color[:3, :3].T + to_color[:3, 3],
            np.zeros(3),
            np.zeros(3),
            np.array(self.calibration["K_color"]),
            np.array(self.calibration["distCoeffs_color"]),
        )[0][:, 0]
        colors = cv2.blur(self.colors, (3, 3)) if scale == 1 else self.colors
        return cv2.remap(colors, pixels, None, cv2.INTER_LINEAR)

    def get_pose(self) -> Pose:
        vector = cv2.Rodrigues(self.to_stage[:3, :3] @ np.diag([1.0, -1.0, -1.0]))[0].ravel()
        angle = np.linalg.norm(vector)
        x, y, z = vector / angle * np.sin(angle / 2)
        position = self.to_stage[:3, 3]
        return Pose(position=(position[0], position[1], position[2]), orientation=(x, y, z, np.cos(angle / 2)))


def load_sensors(directory: Path) -> list[Sensor]:
    calibrations = json.loads((directory / "calibration.json").read_text())["sensors"]
    sensors = []
    for index, calibration in enumerate(calibrations):
        to_dome = np.linalg.inv(np.array(calibration["M_depth"]) @ calibration["M_world2sensor"])
        to_dome[:3, 3] -= np.ravel(calibrations[0]["domeCenter"])
        depths = cv2.imread(str(directory / f"{index:05d}.depth.png"), cv2.IMREAD_UNCHANGED)
        colors = cv2.cvtColor(cv2.imread(str(directory / f"{index:05d}.color.png")), cv2.COLOR_BGR2RGB)
        sensors.append(Sensor(calibration, depths, colors, to_dome))
    return sensors


def fit_floor(points: Array) -> Array:
    """Returns the transform that puts the largest plane near the origin at a height of 0, by RANSAC."""
    points = points[np.hypot(points[:, 0], points[:, 2]) < 1.5]
    planes = []
    for first, second, third in points[np.random.default_rng(0).integers(len(points), size=(200, 3))]:
        normal = np.cross(second - first, third - first)
        normal *= np.sign(normal[1]) / np.linalg.norm(normal)
        planes.append((np.count_nonzero(np.abs((points[::20] - first) @ normal) < 0.02), normal, first @ normal))
    _, up, height = max(planes, key=lambda plane: plane[0])
    right = np.cross(up, [0, 0, 1]) / np.linalg.norm(np.cross(up, [0, 0, 1]))
    return np.array([[*right, 0], [*up, -height], [*np.cross(right, up), 0], [0, 0, 0, 1]])


def make_camera(sensor: Sensor) -> rgbd.Camera:
    matrix, (height, width) = sensor.get_matrix(), sensor.depths.shape
    focal_lengths, principal_point = list(matrix.diagonal()[:2]), list(matrix[:2, 2])
    return rgbd.Camera(width, height, sensor.get_pose(), focal_lengths, principal_point, list(sensor.get_distortion()))


def remove_background(sensor: Sensor) -> Array:
    """Returns the mask of the pixels that are certainly background, because they have a depth outside the volume."""
    points = sensor.compute_stage_points()
    is_outside = (sensor.depths > 0) & ((points < VOLUME_MIN_METERS) | (points > VOLUME_MAX_METERS)).any(axis=-1)
    extractor = rgbd.Extractor(volume_min_meters=VOLUME_MIN_METERS, volume_max_meters=VOLUME_MAX_METERS)
    sensor.depths = np.array(extractor.extract_foreground(make_camera(sensor), sensor.depths))
    return is_outside | (points[..., 1] < FLOOR_THICKNESS_METERS)


def make_reference(sensor: Sensor, is_background: Array) -> Array:
    """Returns RGBA pixels. Alpha is 255 in the foreground, 0 in the background, and 128 where that is unknown."""
    matrix, (height, width) = sensor.get_matrix(REFERENCE_SCALE), sensor.depths.shape
    size = (REFERENCE_SCALE * width, REFERENCE_SCALE * height)
    maps = cv2.initUndistortRectifyMap(sensor.get_matrix(), sensor.get_distortion(), None, matrix, size, cv2.CV_32FC1)
    depths = cv2.remap(sensor.depths, *maps, cv2.INTER_NEAREST)[..., None] / 1000
    pixels = np.dstack([*np.indices(depths.shape[:2])[::-1], np.ones(depths.shape)])
    colors = sensor.sample_colors(pixels @ np.linalg.inv(matrix).T * depths, REFERENCE_SCALE)
    # Far from the foreground, a pixel without a depth is background too.
    is_near = cv2.dilate(np.uint8(sensor.depths > 0), np.ones((2 * UNKNOWN_WIDTH + 1,) * 2, np.uint8)) > 0
    alphas = np.select([sensor.depths > 0, is_near & ~is_background], [255, 128]).astype(np.uint8)
    return np.dstack([colors, cv2.remap(alphas, *maps, cv2.INTER_NEAREST)])


def encode_sensor(sensor: Sensor, color_scale: int, frame_size: int) -> bytes:
    colors = sensor.sample_colors(sensor.compute_points(color_scale), color_scale)
    encoder = rgbd.Encoder(layer_count=1)
    encoder.set_target_sizes([frame_size])
    return encoder.encode_studio_image(make_camera(sensor), sensor.depths, colors, color_scale=color_scale)[0]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("input_directory", type=Path)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--color-scale", type=int, choices=(1, 2, 4), default=2)
    parser.add_argument("--frame-size", type=int, default=8333, help="bytes; the default is 1 Mbps at 15 fps")
    arguments = parser.parse_args()
    sensors = load_sensors(arguments.input_directory)
    to_stage = fit_floor(np.concatenate([sensor.compute_stage_points()[sensor.depths > 0] for sensor in sensors]))
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    views = []
    for index, sensor in enumerate(sensors):
        sensor.to_stage = to_stage @ sensor.to_stage
        reference = make_reference(sensor, remove_background(sensor))
        payload = encode_sensor(sensor, arguments.color_scale, arguments.frame_size)
        matrix, pose = sensor.get_matrix(REFERENCE_SCALE), sensor.get_pose()
        left, top, width, height = cv2.boundingRect(cv2.dilate(reference[..., 3], np.ones((121, 121), np.uint8)))
        (arguments.output_directory / f"{index}.payload").write_bytes(payload)
        (arguments.output_directory / f"{index}.rgba").write_bytes(
            reference[top : top + height, left : left + width].tobytes()
        )
        views.append(
            {
                "width": width,
                "height": height,
                "focalLength": matrix[1, 1],
                "principalPoint": [matrix[0, 2] + 0.5 - left, matrix[1, 2] + 0.5 - top],
                "position": pose.position,
                "orientation": pose.orientation,
            }
        )
    (arguments.output_directory / "views.json").write_text(json.dumps(views))


if __name__ == "__main__":
    main()
