"""A camera publishes three ticks and then skips three. In the control, it skips none.

Expected (docs/monitoring.md): `camera_skipping` costs its only viewer about the share of time without a frame.
"""

import itertools
import re
import time

import viewcast
from harness.case import IS_CONTROL, require_condition, run_case, start_thread
from harness.wan_space import WanSpace


def publish_frames(publisher):
    for index in itertools.count():
        publisher.wait_until(time_us := publisher.take_tick_us())
        if IS_CONTROL or index < 60 or index % 6 < 3:
            publisher.publish_frame(bytes(3000), capture_time_us=time_us, tick_time_us=time_us, is_keyframe=True)


def check_cost():
    space = WanSpace()
    space.add_mesh(["a", "b"])
    space.start_sites()
    start_thread(publish_frames, viewcast.Publisher(space.get_addresses("a"), space.get_credential("camera", "a", 0)))
    space.open_viewer("b", ["a/0"]).require_frames("a/0")
    time.sleep(22)
    problems = [entry for entry in space.read_status("b")["problems"] if entry["kind"] == "camera_skipping"]
    require_condition(problems or IS_CONTROL, "the status has no problem camera_skipping")
    skipped_share = sum(int(re.search(r"(\d+)%", entry["description"])[1]) / 100 for entry in problems)
    lost_share = sum(entry["lost_views"] for entry in problems)
    return abs(lost_share - skipped_share) < 0.1, f"lost_views of about {skipped_share}", lost_share


run_case(check_cost)
