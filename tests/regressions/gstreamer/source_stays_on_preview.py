"""`viewcastsrc streams=a/0,a/1` watches two cameras with the two-layer pipeline of docs/encoders.md, and the first one
stops.

Expected: the output reaches the second camera's main layer within a few seconds. The control adds periodic key frames.
"""

import time

from harness.case import IS_CONTROL, require_condition, run_case, start_process
from harness.clients import read_picture_widths
from harness.gstreamer_camera import X264, format_connection_properties, require_plugin
from harness.loopback_space import start_single_site


def check_case():
    require_plugin()
    start_single_site()
    encoder = X264.replace("1000000", "7") if IS_CONTROL else X264
    cameras = [
        start_process(
            f"exec gst-launch-1.0 viewcastsink name=sink {format_connection_properties(f'camera-{index}')} "
            "layer-utilities=0.25,1 videotestsrc is-live=true pattern=ball ! "
            f"video/x-raw,format=I420,width={width},height=240,framerate=30/1 ! tee name=camera "
            f"camera. ! queue ! videoscale ! video/x-raw,width={width // 4},height=60 ! "
            f"{encoder} bitrate=150 ! sink.sink_0 "
            f"camera. ! queue ! {encoder} bitrate=1500 ! sink.sink_1",
            "camera.log",
        )
        for index, width in enumerate((320, 384))
    ]
    time.sleep(8)
    start_process(
        f"exec gst-launch-1.0 viewcastsrc {format_connection_properties('viewer-display')} streams=a/0,a/1 ! "
        "h264parse ! video/x-h264,stream-format=byte-stream ! "
        "filesink buffer-mode=unbuffered sync=false location=output.h264",
        "viewer.log",
    )
    time.sleep(4)
    cameras[0].kill()
    time.sleep(15)
    widths = read_picture_widths("output.h264")
    require_condition(widths.count(320) > 30, "the first camera's main layer did not arrive")
    got = f"{widths.count(384)} main pictures and {widths.count(96)} previews"
    return widths.count(384) >= 150, "at least 150 of the 225 main pictures of a/1 in the next 15 s", got


run_case(check_case)
