"""A camera of the C# PointCloudReceiver goes on with another payload format, as when a test pattern replaces `capture`.

Expected (PointCloudReceiver.cs, "a dancer who has left does not stay frozen"): its last points are removed within 2 s
of the last decodable frame. The program allows 5 s. In the control the camera stops publishing instead.
"""

import subprocess
import threading

import viewcast
from harness.case import IS_CONTROL, require_condition, run_case, start_thread
from harness.csharp_program import build_csharp_program
from harness.loopback_space import GATEWAY_ADDRESS, get_credential, start_single_site
from viewcast import rgbd

PROGRAM = """
using Viewcast;
var options = new ViewerOptions { AcceptsPartialFrames = true };
using var viewer = new Viewer(new ConnectionOptions(args[0], args[1]), options);
using var receiver = new PointCloudReceiver(viewer);
viewer.SetRanking("a/0");
int pointCount = 0;
void WaitForPoints(bool hasPoints, long timeoutUs)
{
    long endTimeUs = viewer.TimeUs + timeoutUs;
    for (; (pointCount > 0) != hasPoints && viewer.TimeUs < endTimeUs; Thread.Sleep(10))
        if (receiver.TryTakePoints(out var points)) pointCount = points.Count;
    Console.WriteLine($"{pointCount} {receiver.UndecodableFrameCount}");
}
WaitForPoints(true, 20_000_000);
WaitForPoints(false, 5_000_000);
"""


def publish_frames(image_end_event):
    camera = rgbd.Camera(10, 10, viewcast.Pose(position=(0, 1, 3)), (10, 10), (5, 5))
    layers = rgbd.Encoder(layer_count=1).encode_image(camera, (2000).to_bytes(2, "little") * 100, bytes(300))
    publisher = viewcast.Publisher([GATEWAY_ADDRESS], get_credential("a", "camera-0"))
    while True:
        publisher.wait_until(time_us := publisher.take_tick_us())
        if not image_end_event.is_set():
            rgbd.publish_layers(publisher, layers, capture_time_us=time_us, tick_time_us=time_us)
        elif not IS_CONTROL:
            publisher.publish_frame(bytes(1000), is_keyframe=True, capture_time_us=time_us, tick_time_us=time_us)


def check_stale_points():
    command = build_csharp_program(PROGRAM)
    start_single_site()
    image_end_event = threading.Event()
    start_thread(publish_frames, image_end_event)
    arguments = [get_credential("a", "viewer-display"), GATEWAY_ADDRESS]
    output = subprocess.Popen([*command, *arguments], stdout=subprocess.PIPE, text=True).stdout
    require_condition(output.readline() == "100 0\n", "the first point cloud does not have 100 points")
    image_end_event.set()
    point_count, undecodable_count = map(int, output.readline().split())
    return point_count == 0, "0 points", f"{point_count} points after {undecodable_count} undecodable frames"


run_case(check_stale_points)
