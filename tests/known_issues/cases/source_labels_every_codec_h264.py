"""A camera publishes VP9 with the manual's settings, and a viewer runs `viewcastsrc ! decodebin`. The control has
H.264.

Expected: pictures, or an error.
"""

import time
from pathlib import Path

from harness.case import IS_CONTROL, require_condition, run_case, start_process
from harness.gstreamer_camera import format_connection_properties, require_plugin
from harness.loopback_space import start_single_site


def check_pictures():
    start_single_site()
    require_plugin()
    encoder = (
        "x264enc tune=zerolatency"
        if IS_CONTROL
        else "vp9enc deadline=1 lag-in-frames=0 end-usage=cbr keyframe-mode=disabled"
    )
    start_process(
        f"exec gst-launch-1.0 videotestsrc is-live=true pattern=ball ! video/x-raw,format=I420,framerate=15/1 ! "
        f"{encoder} ! viewcastsink {format_connection_properties('camera-0')}",
        "camera.log",
    )
    time.sleep(3)
    start_process(
        f"timeout 8 gst-launch-1.0 -v viewcastsrc {format_connection_properties('viewer-display')} streams=a/0 ! "
        f"decodebin ! fakesink silent=false sync=false",
        "viewer.log",
    ).wait()
    log = Path("viewer.log").read_text()
    require_condition("refused" not in log, log)
    return (
        log.count("chain ") > 50 or "ERROR" in log,
        "pictures or an error",
        f"{log.count('chain ')} pictures, {log.count('ERROR')} errors",
    )


run_case(check_pictures, expected_failure="intermittent")
