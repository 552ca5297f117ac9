"""Publish a camera's frames, or receive synchronized instants of ranked streams.

These are bindings of libviewcast, whose header viewcast.h documents the behaviour of each call. Times are microseconds
of CLOCK_MONOTONIC. Space is in metres, right-handed, +Y up, and a pose looks along its -Z axis, as in OpenXR.
"""

from ._client import get_version
from ._events import (
    Cause,
    Event,
    Frame,
    Instant,
    Layer,
    Reason,
    RefusalDetail,
    StreamStatus,
    ViewAcked,
    ViewRefused,
    ViewSent,
)
from ._layout import CameraLayout, Pose, SiteLayout
from ._native import ConfigurationError, Error, InvalidArgumentError, ReplacedError
from ._publisher import LayerAdvice, Publisher, PublisherStatus
from ._viewer import Viewer, ViewerStatus

__all__ = [
    "CameraLayout",
    "Cause",
    "ConfigurationError",
    "Error",
    "Event",
    "Frame",
    "Instant",
    "InvalidArgumentError",
    "Layer",
    "LayerAdvice",
    "Pose",
    "Publisher",
    "PublisherStatus",
    "Reason",
    "RefusalDetail",
    "ReplacedError",
    "SiteLayout",
    "StreamStatus",
    "ViewAcked",
    "ViewRefused",
    "ViewSent",
    "Viewer",
    "ViewerStatus",
    "get_version",
]
