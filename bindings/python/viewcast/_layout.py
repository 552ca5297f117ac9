"""Poses and camera layouts in the shared space, and their conversion to the C structs."""

import ctypes
from collections.abc import Sequence
from dataclasses import dataclass

from . import _native, _structs

Vector = tuple[float, float, float]


@dataclass(frozen=True, kw_only=True)
class Pose:
    """As XrPosef: `orientation` is a quaternion x, y, z, w, and the identity looks along -Z with +Y up."""

    position: Vector
    orientation: tuple[float, float, float, float] = (0, 0, 0, 1)


@dataclass(frozen=True)
class CameraLayout:
    camera_index: int
    pose: Pose
    horizontal_fov_radians: float
    vertical_fov_radians: float


@dataclass(frozen=True)
class SiteLayout:
    """`stage` is the centre of the stage floor. Without `dancer_positions`, one dancer stands there."""

    site_name: str
    stage: Vector
    cameras: Sequence[CameraLayout]
    dancer_positions: Sequence[Vector] = ()
    # With `stage`, it places studio-relative payloads. The cameras and dancers already include it.
    stage_yaw_radians: float = 0.0


def _convert_vector(name: str, values: Sequence[float], length: int) -> "ctypes.Array[ctypes.c_float]":
    if len(values) != length:
        raise _native.InvalidArgumentError(f"{name} = {values}: expected {length} numbers")
    return (ctypes.c_float * length)(*values)


def convert_pose(pose: Pose) -> _structs.Pose:
    return _structs.Pose(
        _convert_vector("orientation", pose.orientation, 4), _convert_vector("position", pose.position, 3)
    )


def _convert_camera(camera: CameraLayout) -> _structs.CameraLayout:
    return _structs.CameraLayout(
        _native.check_integer("camera_index", camera.camera_index, 1 << 16),
        convert_pose(camera.pose),
        camera.horizontal_fov_radians,
        camera.vertical_fov_radians,
    )


def convert_site(site: SiteLayout) -> _structs.SiteLayout:
    dancers = [_convert_vector("dancer_positions", position, 3) for position in site.dancer_positions]
    return _structs.SiteLayout(
        _native.encode_string("site_name", site.site_name),
        _convert_vector("stage", site.stage, 3),
        (_structs.CameraLayout * len(site.cameras))(*map(_convert_camera, site.cameras)),
        len(site.cameras),
        (ctypes.c_float * 3 * len(dancers))(*dancers),
        len(dancers),
        site.stage_yaw_radians,
    )


def _copy_vector(values: Sequence[float]) -> Vector:
    x, y, z = values
    return x, y, z


def _copy_camera(camera: _structs.CameraLayout) -> CameraLayout:
    x, y, z, w = camera.pose.orientation
    pose = Pose(position=_copy_vector(camera.pose.position), orientation=(x, y, z, w))
    return CameraLayout(camera.camera_index, pose, camera.horizontal_fov_radians, camera.vertical_fov_radians)


def copy_site(site: _structs.SiteLayout) -> SiteLayout:
    return SiteLayout(
        site.site_name.decode(),
        _copy_vector(site.stage),
        [_copy_camera(camera) for camera in site.cameras[: site.camera_count]],
        [_copy_vector(position) for position in site.dancer_positions[: site.dancer_count]],
        site.stage_yaw_radians,
    )
