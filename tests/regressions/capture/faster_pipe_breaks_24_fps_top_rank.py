"""Rank 1 is a 24 fps camera behind viewcastsink, whose selected exposures are 42 or 83 ms apart. Rank 2 is the viewer's
own site's 30 fps ffmpeg pipe, which publishes every frame. There is no fault.

Expected (docs/rigs.md): rank 1 delivers its 15 frames a second. In the control, its camera has 30 fps.
"""

import time

from harness.case import IS_CONTROL, require_programs, run_case, start_process
from harness.gstreamer_camera import X264, require_plugin
from harness.inter_coded_pipe import make_ffmpeg_camera_command
from harness.wan_space import WanSpace


def check_delivery():
    require_plugin()
    require_programs("ffmpeg")
    space = WanSpace()
    space.add_mesh(["a", "b"], delay_ms=40)
    space.start_sites()
    start_process(
        f"exec gst-launch-1.0 viewcastsink name=sink gateways={space.get_addresses('a')[0]} "
        f"credential={space.get_credential('camera', 'a', 0)} videotestsrc is-live=true pattern=ball ! "
        f"video/x-raw,format=I420,width=160,height=120,framerate={30 if IS_CONTROL else 24}/1 ! {X264} ! sink.sink_0",
        "a-camera.log",
    )
    start_process(
        make_ffmpeg_camera_command(
            "testsrc=s=160x120:r=30",
            "-preset veryfast -tune zerolatency -g 7",
            space.get_connection_options("camera", "b", 0),
        ),
        "b-camera.log",
    )
    viewer = space.open_viewer("b", ["a/0", "b/0"])
    viewer.require_frames("b/0")
    time.sleep(16)
    is_correct, expected, actual = viewer.check_recent_delivery(["a/0"])
    return is_correct, expected, f"{actual}, and {viewer.viewer.get_status().overtaken_frame_count} overtaken frames"


run_case(check_delivery)
