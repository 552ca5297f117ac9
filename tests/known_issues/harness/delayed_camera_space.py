"""One site with two intra-coded cameras, of which camera 1 may be slower than the space and publish with a delay."""

import collections
import itertools

import viewcast
from harness.case import start_thread
from harness.clients import ViewerLog
from harness.loopback_space import GATEWAY_ADDRESS, get_credential, start_file_camera, start_single_site

HTTP_PORT = 7480


def _publish_frames(ticks_per_frame, delay_tick_count):
    publisher, ticks_us = viewcast.Publisher([GATEWAY_ADDRESS], get_credential("a", "camera-1")), collections.deque()
    for index in itertools.count():
        ticks_us.append(publisher.take_tick_us())
        publisher.wait_until(ticks_us[-1])
        if len(ticks_us) > delay_tick_count:
            tick_us = ticks_us.popleft()
            if index % ticks_per_frame == 0:
                publisher.publish_frame(bytes(2000), capture_time_us=tick_us, tick_time_us=tick_us, is_keyframe=True)


def start_delayed_camera_space(ranking, ticks_per_frame=1, delay_tick_count=0, deadline_ms=300):
    """Returns the ViewerLog of a viewer with `ranking`, once camera 0 arrives. A tick lasts 1/15 s."""
    start_single_site(tables=f'[space]\ndeadline_ms = {deadline_ms}\n[http]\nlisten = "127.0.0.1:{HTTP_PORT}"\n')
    start_file_camera(0)
    start_thread(_publish_frames, ticks_per_frame, delay_tick_count)
    viewer = ViewerLog([GATEWAY_ADDRESS], get_credential("a", "viewer-display"), ranking)
    viewer.require_frames("a/0")
    return viewer
