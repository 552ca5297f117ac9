"""`viewer` ranks its own site's free-running camera of 12 fps above another site's of 25 fps. There is no fault.

Expected (playout.md, video.md): the top rank is never `unreachable`, and the output stays with it. In the control the
second camera has 30 fps.
"""

import itertools
import time
from pathlib import Path

import viewcast
from harness.case import IS_CONTROL, VIEWCAST, require_condition, run_case, start_process, start_thread
from harness.inter_coded_take import start_two_sites


def publish_site_name(space, site, frames_per_second):
    publisher = viewcast.Publisher(space.get_addresses(site), space.get_credential("camera", site, 0))
    start_time_us = publisher.get_time_us()
    for index in itertools.count():
        publisher.wait_until(time_us := start_time_us + round(index * 1e6 / frames_per_second))
        if publisher.select_exposure(time_us):
            publisher.publish_frame(site.encode(), capture_time_us=time_us, is_keyframe=True)


def check_case():
    space = start_two_sites()
    start_thread(publish_site_name, space, "a", 12)
    time.sleep(0.3)
    start_thread(publish_site_name, space, "b", 30 if IS_CONTROL else 25)
    time.sleep(4)
    options = [*space.get_connection_options("viewer", "a", "display"), "--output", "output", "--stream", "a/0", "b/0"]
    start_process([VIEWCAST, "viewer", *options], "viewer.log")
    time.sleep(10)
    output = Path("output").read_text()
    require_condition(output.count("a") > 60, "the top rank did not arrive")
    counts = Path("viewer.log").read_text().count("a/0: refused (unreachable"), output.count("b")
    return counts == (0, 0), "no refusal, and no frame of b/0", f"{counts[0]} refusals, and {counts[1]} frames"


run_case(check_case)
