"""A 30 fps camera in a 15 fps space publishes through vp9enc and viewcastsink, over an uplink of 3 Mbps.

Expected (docs/encoders.md): the sink lowers the rate as advised, so the stream arrives. The control has 15 fps.
"""

import time

from harness.case import IS_CONTROL, run_case, start_process
from harness.gstreamer_camera import require_plugin
from harness.wan_space import WanSpace


def check_delivery():
    require_plugin()
    space = WanSpace()
    space.add_mesh(["a", "b"], uplink_mbps=3)
    space.limit_rate("a", 3)
    space.start_sites()
    start_process(
        f"exec gst-launch-1.0 viewcastsink name=sink gateways={space.get_addresses('a')[0]} "
        f"credential={space.get_credential('camera', 'a', 0)} videotestsrc is-live=true pattern=snow ! "
        f"video/x-raw,format=I420,width=256,height=192,framerate={15 if IS_CONTROL else 30}/1 ! "
        "videobalance contrast=0.15 ! queue ! vp9enc deadline=1 lag-in-frames=0 end-usage=cbr keyframe-mode=disabled "
        "cpu-used=8 target-bitrate=15000000 ! sink.sink_0",
        "camera.log",
    )
    viewer = space.open_viewer("b", ["a/0"])
    space.open_viewer("a", ["a/0"]).require_frames("a/0")
    time.sleep(18)
    return viewer.check_recent_delivery(["a/0"])


run_case(check_delivery)
