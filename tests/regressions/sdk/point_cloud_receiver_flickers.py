"""The C# PointCloudReceiver, which the Unity component uses, shows a 15 fps camera and a healthy 5 fps camera.

Expected (sdk.md, "Keep drawing its last frame, or it flickers"): every point cloud holds the points of both cameras.
"""

import itertools
import subprocess
import time

import viewcast
from harness.case import IS_CONTROL, run_case, start_thread
from harness.csharp_program import build_csharp_program
from harness.loopback_space import create_space, get_credential, start_gateway
from viewcast import rgbd

GATEWAY = "127.0.0.1:7400"
PROGRAM = """
using Viewcast;
var options = new ViewerOptions { AcceptsPartialFrames = true, SyncScope = SyncScope.Site };
using var viewer = new Viewer(new ConnectionOptions(args[0], args[1]), options);
using var receiver = new PointCloudReceiver(viewer);
viewer.SetRanking("nyc/0", "nyc/1");
Thread.Sleep(4000);
for (long endTimeUs = viewer.TimeUs + 4_000_000; viewer.TimeUs < endTimeUs; Thread.Sleep(10))
    if (receiver.TryTakePoints(out var points)) Console.WriteLine(points.Count);
"""


def publish_images(camera_index, tick_stride):
    camera = rgbd.Camera(10, 10, viewcast.Pose(position=(camera_index, 1, 3)), (10, 10), (5, 5))
    layers = rgbd.Encoder(layer_count=1).encode_image(camera, (2000).to_bytes(2, "little") * 100, bytes(300))
    publisher = viewcast.Publisher([GATEWAY], get_credential("nyc", f"camera-{camera_index}"))
    for index in itertools.count():
        publisher.wait_until(time_us := publisher.take_tick_us())
        if index % tick_stride == 0:
            rgbd.publish_layers(publisher, layers, capture_time_us=time_us, tick_time_us=time_us)


def check_point_counts():
    command = build_csharp_program(PROGRAM)
    create_space(["nyc"])
    start_gateway("nyc", 0, GATEWAY)
    time.sleep(2)
    for arguments in ((0, 1), (1, 1 if IS_CONTROL else 3)):
        start_thread(publish_images, *arguments)
    output = subprocess.check_output([*command, get_credential("nyc", "viewer-display"), GATEWAY], timeout=30)
    point_counts = list(map(int, output.split()))
    if len(point_counts) < 15:
        raise RuntimeError(f"only {len(point_counts)} point clouds arrived")
    return (
        set(point_counts) == {200},
        f"200 points in all {len(point_counts)} point clouds",
        f"that in {point_counts.count(200)}: {point_counts[:9]}",
    )


run_case(check_point_counts)
