"""The process of a `viewcastsink` pipeline with a live source is stopped for 6 s, three times.

Expected: it publishes again, since no pad has stalled while it ran. The control is stopped for 1 s.
"""

import signal
import time

from harness.case import IS_CONTROL, VIEWCAST, run_case, start_process
from harness.gstreamer_camera import HEIGHT, WIDTH, X264, format_connection_properties, require_plugin
from harness.loopback_space import get_connection_options, start_single_site


def receive_frames():
    arguments = ["viewer", *get_connection_options("a", "viewer-display"), "--stream", "a/0", "--frame-count", 5]
    return start_process([VIEWCAST, *arguments], "viewer.log").wait(timeout=30) == 0


def check_case():
    require_plugin()
    start_single_site()
    camera = start_process(
        f"exec gst-launch-1.0 videotestsrc is-live=true ! video/x-raw,format=I420,width={WIDTH},height={HEIGHT},"
        f"framerate=15/1 ! queue ! {X264} ! viewcastsink {format_connection_properties('camera-0')}",
        "camera.log",
    )
    receive_frames()
    for stop_count in range(1, 4):
        camera.send_signal(signal.SIGSTOP)
        time.sleep(1 if IS_CONTROL else 6)
        camera.send_signal(signal.SIGCONT)
        time.sleep(1)
        if camera.poll() is not None:
            with open("camera.log") as log:
                return False, "frames", f"exit after stop {stop_count}: {[line for line in log if 'ERROR' in line]}"
    has_frames = receive_frames()
    return has_frames, "frames", "frames" if has_frames else "no frames"


run_case(check_case)
