"""The camera behind `viewcastsink` stops delivering pictures for 12 s, without an end of stream.

Expected: "a pad that stalls for 5 s" is an error (docs/encoders.md), so the pipeline exits and a supervisor can restart
it.
"""

import time

from harness.case import IS_CONTROL, VIEWCAST, require_condition, run_case, start_process
from harness.gstreamer_camera import HEIGHT, WIDTH, X264, require_plugin, start_piped_camera, write_pictures
from harness.loopback_space import get_connection_options, start_single_site


def check_case():
    require_plugin()
    start_single_site()
    time.sleep(1)
    camera = start_piped_camera(X264)
    arguments = ["viewer", *get_connection_options("a", "viewer-display"), "--stream", "a/0", "--frame-count", 15]
    viewer = start_process([VIEWCAST, *arguments], "viewer.log")
    write_pictures(camera, [bytes(WIDTH * HEIGHT)] * 60)
    require_condition(viewer.poll() == 0 and camera.poll() is None, "no frames arrived before the stall")
    write_pictures(camera, [bytes(WIDTH * HEIGHT)] * 180) if IS_CONTROL else time.sleep(12)
    has_failed = camera.poll() not in (None, 0)
    expected = "no error" if IS_CONTROL else "an error within the 12 s stall"
    return has_failed != IS_CONTROL, expected, "an error" if has_failed else "no error, and the pipeline still runs"


run_case(check_case)
