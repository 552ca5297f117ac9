import ctypes
import os
import threading
import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import Literal

from . import _native, _structs
from ._client import Client, make_connection_options
from ._events import Event, copy_event
from ._layout import Pose, SiteLayout, convert_pose, convert_site, copy_site

# How soon a waiting thread notices that another one closed the viewer.
_MAX_WAIT_S = 0.1
# In the order of viewcast_sync_scope.
_SYNC_SCOPES = (None, "site", "space", "independent")


@dataclass(frozen=True)
class ViewerStatus:
    """The counts after `delivered_frame_count` are of dropped frames, by cause."""

    is_connected: bool
    instant_count: int
    delivered_frame_count: int
    late_frame_count: int
    expired_frame_count: int
    overtaken_frame_count: int
    unranked_frame_count: int
    rank_order_frame_count: int
    unsynchronized_frame_count: int
    undecodable_frame_count: int
    malformed_frame_count: int


class Viewer(Client):
    """Receives ranked streams. `gateways` holds HOST:PORT of each gateway of the credential's site."""

    def __init__(
        self,
        gateways: Sequence[str],
        credential: str | os.PathLike[str],
        *,
        ranker: str = "",
        deadline_us: int = 0,
        sync_scope: Literal["space", "site", "independent"] | None = None,
        accepts_partial_frames: bool = False,
    ) -> None:
        if sync_scope not in _SYNC_SCOPES:
            raise _native.InvalidArgumentError(f"sync_scope = {sync_scope!r} is not one of {_SYNC_SCOPES}")
        options = _structs.ViewerOptions(
            make_connection_options(gateways, credential),
            _native.encode_string("ranker", ranker),
            _native.check_integer("deadline_us", deadline_us, 1 << 63),
            _SYNC_SCOPES.index(sync_scope),
            accepts_partial_frames,
        )
        super().__init__(_native.viewer_create_with_sizes, _native.viewer_destroy, options)
        # A call invalidates the pointers of the previous event or layout, which another thread may be copying.
        self._result_lock = threading.Lock()

    def get_time_us(self) -> int:
        return _native.viewer_get_time_us(self._get_handle())

    def set_ranking(self, streams: Sequence[str]) -> None:
        """Requests distinct streams, named SITE/INDEX, best first."""
        names = _native.encode_strings("streams", streams)
        _native.check_result(_native.viewer_set_ranking(self._get_handle(), names, len(names)))

    def set_pose(
        self,
        pose: Pose,
        *,
        fov_radians: float,
        max_stream_count: int,
        resolution_pixels: int = 0,
        aspect_ratio: float = 0,
    ) -> None:
        """Ranks the layout's cameras for a viewpoint. Call it for every new pose."""
        count = _native.check_integer("max_stream_count", max_stream_count, 1 << 32)
        resolution = _native.check_integer("resolution_pixels", resolution_pixels, 1 << 32)
        viewpoint = _structs.Viewpoint(convert_pose(pose), fov_radians, count, resolution, aspect_ratio)
        _native.check_result(_native.viewer_set_pose(self._get_handle(), ctypes.byref(viewpoint)))

    def set_layout(self, sites: Sequence[SiteLayout]) -> None:
        """Replaces the layout that the gateway provides."""
        layouts = (_structs.SiteLayout * len(sites))(*map(convert_site, sites))
        _native.check_result(_native.viewer_set_layout(self._get_handle(), layouts, len(layouts)))

    def get_layout(self) -> list[SiteLayout]:
        """Returns the current layout. The first call requests it from the gateway; it is empty until it arrives."""
        handle = self._get_handle()
        sites = ctypes.POINTER(_structs.SiteLayout)()
        site_count = ctypes.c_size_t()
        with self._result_lock:
            _native.check_result(_native.viewer_get_layout(handle, ctypes.byref(sites), ctypes.byref(site_count)))
            return [copy_site(site) for site in sites[: site_count.value]]

    def set_layer_limit(self, stream: str, max_layer_count: int) -> None:
        """Limits a stream's layers in every view from now on; 0 removes the limit. Requires accepts_partial_frames."""
        name = _native.encode_string("stream", stream)
        count = _native.check_integer("max_layer_count", max_layer_count, 1 << 32)
        _native.check_result(_native.viewer_set_layer_limit(self._get_handle(), name, count))

    def request_keyframe(self, stream: str, layer_index: int = 0) -> None:
        """Asks a ranked stream's camera for a key frame, for a decoder that has skipped delivered frames."""
        name = _native.encode_string("stream", stream)
        index = _native.check_integer("layer_index", layer_index, 1 << 32)
        _native.check_result(_native.viewer_request_keyframe(self._get_handle(), name, index))

    def poll_event(self) -> Event | None:
        """Returns the next event without waiting."""
        handle = self._get_handle()
        event = _structs.Event()
        with self._result_lock:
            return copy_event(event) if _native.check_result(_native.viewer_poll(handle, ctypes.byref(event))) else None

    def wait_for_event(self, timeout_s: float = float("inf")) -> Event | None:
        """Returns the next event, or None after `timeout_s`."""
        end_time_s = time.monotonic() + timeout_s
        while (event := self.poll_event()) is None and (remaining_s := end_time_s - time.monotonic()) > 0:
            _native.check_result(_native.viewer_wait(self._get_handle(), int(min(remaining_s, _MAX_WAIT_S) * 1e6)))
        return event

    def __iter__(self) -> Iterator[Event]:
        """Waits for each event in turn, until the viewer is closed."""
        return self._iterate_until_closed(self.wait_for_event)

    def fileno(self) -> int:
        """A descriptor for selectors or asyncio. When it is readable, call poll_event until it returns None."""
        return _native.viewer_get_file_descriptor(self._get_handle())

    def get_connection_error(self) -> str | None:
        """Why no gateway has a session, or None if one has. The library keeps trying."""
        message = _native.viewer_get_connection_error(self._get_handle())
        return message and message.decode()

    def get_status(self) -> ViewerStatus:
        return ViewerStatus(**self._read_status(_native.viewer_get_status, _structs.ViewerStatus()))
