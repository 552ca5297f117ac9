"""A source that is not live feeds one encoder, whose output goes to viewcastsink and to a filesink.

Expected: the pipeline starts, and a viewer gets its frames. In the control, the filesink needs no preroll.
"""

import time
from pathlib import Path

from harness.case import IS_CONTROL, require_condition, run_case, start_process
from harness.clients import ViewerLog
from harness.gstreamer_camera import X264, format_connection_properties, require_plugin
from harness.loopback_space import GATEWAY_ADDRESS, get_credential, start_single_site


def check_delivery():
    require_plugin()
    start_single_site()
    camera = start_process(
        "exec gst-launch-1.0 videotestsrc ! video/x-raw,format=I420,width=160,height=120,framerate=15/1 ! "
        f"{X264} ! tee name=encoded ! queue ! viewcastsink {format_connection_properties('camera-0')} "
        f"encoded. ! queue ! filesink location=recording async={'false' if IS_CONTROL else 'true'}",
        "camera.log",
    )
    viewer = ViewerLog([GATEWAY_ADDRESS], get_credential("a", "viewer-display"), ["a/0"])
    time.sleep(10)
    require_condition(camera.poll() is None, "the pipeline has exited")
    frame_count = len(viewer.frames["a/0"])
    state = "playing" if "to PLAYING" in Path("camera.log").read_text() else "not playing"
    return frame_count >= 60, "at least 60 frames in 10 s", f"{frame_count}, and the pipeline is {state}"


run_case(check_delivery)
