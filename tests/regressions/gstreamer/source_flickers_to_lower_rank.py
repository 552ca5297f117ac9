"""`viewcastsrc streams=a/0,b/0` watches two cameras with the two-layer pipeline of docs/encoders.md. The first has
14.5 fps, and the second 30 fps. There is no fault.

Expected: the output stays with the first camera, which loses no frame. In the control, it has 12 fps.
"""

import collections
import time

from harness.case import IS_CONTROL, require_condition, run_case, start_process
from harness.clients import read_picture_widths
from harness.gstreamer_camera import X264, require_plugin
from harness.wan_space import WanSpace


def check_output():
    require_plugin()
    space = WanSpace()
    space.add_mesh(["a", "b"])
    space.start_sites()
    for site, width, rate in (("a", 320, "12/1" if IS_CONTROL else "29/2"), ("b", 384, "30/1")):
        start_process(
            f"exec gst-launch-1.0 viewcastsink name=sink gateways={space.get_addresses(site)[0]} "
            f"credential={space.get_credential('camera', site, 0)} layer-utilities=0.25,1 videotestsrc is-live=true "
            f"pattern=ball ! video/x-raw,format=I420,width={width},height=240,framerate={rate} ! tee name=camera "
            f"camera. ! queue ! videoscale ! video/x-raw,width={width // 4},height=60 ! {X264} ! sink.sink_0 "
            f"camera. ! queue ! {X264} ! sink.sink_1",
            "camera.log",
        )
    time.sleep(6)
    source = start_process(
        f"exec gst-launch-1.0 viewcastsrc gateways={space.get_addresses('b')[0]} streams=a/0,b/0 "
        f"credential={space.get_credential('viewer', 'b', 'display')} ! "
        "filesink buffer-mode=unbuffered sync=false location=output.h264",
        "viewer.log",
    )
    time.sleep(15)
    source.kill()
    widths = read_picture_widths("output.h264")[45:]
    require_condition(len(widths) > 100, f"only {len(widths)} pictures arrived")
    actual = f"these counts by width: {dict(collections.Counter(widths))}"
    return set(widths) <= {80, 320}, "only pictures of a/0, of width 320 or 80", actual


run_case(check_output)
