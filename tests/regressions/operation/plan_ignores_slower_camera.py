"""A camera of 1 fps has frames of 300 kB, which an uplink of 6 Mbps cannot deliver within the deadline.

Expected: `plan` finds that the viewer gets nothing. The control has the same bit rate at 15 fps.
"""

import itertools
import time

import viewcast
from harness.case import IS_CONTROL, run_case, start_thread
from harness.planned_space import check_planned_quality, start_thin_space

TICKS_PER_FRAME = 1 if IS_CONTROL else 15


def publish_frames(gateways, credential):
    publisher = viewcast.Publisher(gateways, credential, frames_per_second=15 / TICKS_PER_FRAME)
    for tick_index in itertools.count():
        tick_us = publisher.take_tick_us()
        publisher.wait_until(tick_us)
        if tick_index % TICKS_PER_FRAME == 0:
            payload = bytes(20_000 * TICKS_PER_FRAME)
            publisher.publish_frame(payload, capture_time_us=tick_us, tick_time_us=tick_us, is_keyframe=True)


def check_plan():
    space = start_thin_space(camera_count=1)
    start_thread(publish_frames, space.get_addresses("a"), space.get_credential("camera", "a", 0))
    space.open_viewer("b", ["a/0"])
    time.sleep(12)
    return check_planned_quality(space)


run_case(check_plan)
