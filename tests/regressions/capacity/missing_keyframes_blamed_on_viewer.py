"""A camera at "a" has a key frame a minute and ignores requests, as a pipe must. A viewer at "b" joins in between.

Expected: no problem blames the site "b" or its viewer's network. In the control, each frame is a key frame.
"""

import itertools
import time

import viewcast
from harness.case import IS_CONTROL, run_case, start_thread
from harness.wan_space import WanSpace

KEYFRAME_INTERVAL = 1 if IS_CONTROL else 900


def publish_frames(gateways, credential):
    publisher = viewcast.Publisher(gateways, credential)
    for index in itertools.cycle(range(KEYFRAME_INTERVAL)):
        tick_us = publisher.take_tick_us()
        publisher.wait_until(tick_us)
        publisher.publish_frame(bytes(3000), capture_time_us=tick_us, tick_time_us=tick_us, is_keyframe=index == 0)


def check_problems():
    space = WanSpace()
    space.add_mesh(["a", "b"])
    space.start_sites()
    start_thread(publish_frames, space.get_addresses("a"), space.get_credential("camera", "a", 0))
    time.sleep(4)
    viewer = space.open_viewer("b", ["a/0"])
    time.sleep(14)
    problems = [(entry["site"], entry["kind"], entry["remedy"]) for entry in space.read_status("b")["problems"]]
    is_correct = all(kind != "viewer_losing_frames" for _, kind, _ in problems)
    return is_correct, "no problem of the viewer", f"{problems}, with {viewer.statuses}"


run_case(check_problems)
