"""A gst-launch-1.0 camera with the x264enc settings of docs/encoders.md, which reads raw pictures from a pipe."""

import os
import subprocess
import time

from harness.case import BUILD_DIRECTORY, require_feature, start_process
from harness.loopback_space import GATEWAY_ADDRESS, get_credential

X264 = "x264enc tune=zerolatency speed-preset=superfast vbv-buf-capacity=133 key-int-max=1000000"
WIDTH, HEIGHT = 160, 120


def require_plugin():
    os.environ.update(GST_PLUGIN_PATH=f"{BUILD_DIRECTORY}/gstreamer/plugins", GST_REGISTRY=os.path.abspath("registry"))
    require_feature("the plugin of `./run gstreamer`", "gst-inspect-1.0", "viewcastsink")


def import_gstreamer():
    """Returns the module Gst, which `./run gstreamer` installs."""
    require_plugin()
    import gi

    gi.require_version("Gst", "1.0")
    from gi.repository import Gst

    Gst.init(None)
    return Gst


def format_connection_properties(credential_name):
    return f"gateways={GATEWAY_ADDRESS} credential={get_credential('a', credential_name)}"


def start_piped_camera(encoder):
    camera = start_process(
        f"exec gst-launch-1.0 viewcastsink name=sink {format_connection_properties('camera-0')} "
        "max-capture-delay-ms=20 "
        f"fdsrc do-timestamp=true blocksize={WIDTH * HEIGHT * 3 // 2} ! "
        f"video/x-raw,format=I420,width={WIDTH},height={HEIGHT},framerate=15/1 ! rawvideoparse use-sink-caps=true ! "
        f"queue ! {encoder} ! sink.sink_0",
        "camera.log",
        stdin=subprocess.PIPE,
        bufsize=0,
    )
    time.sleep(2)
    return camera


def write_pictures(camera, luma_planes):
    """Stops early if the pipeline exits."""
    due_time = time.monotonic()
    for plane in luma_planes:
        due_time += 1 / 15
        time.sleep(max(0, due_time - time.monotonic()))
        try:
            camera.stdin.write(plane + b"\x80" * (WIDTH * HEIGHT // 2))
        except BrokenPipeError:
            return
