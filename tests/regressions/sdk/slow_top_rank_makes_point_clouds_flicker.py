"""The C# PointCloudReceiver, which the Unity component uses, ranks a free-running 10 fps camera above a 15 fps one.

Expected: every point cloud holds the points of both cameras. In the control, the slower camera has 7.5 fps and captures
on the ticks.
"""

import itertools
import subprocess
import time

import viewcast
from harness.case import IS_CONTROL, run_case, start_thread, wait_for_precondition
from harness.csharp_program import build_csharp_program
from harness.loopback_space import create_space, get_credential, start_gateway
from viewcast import rgbd

GATEWAY = "127.0.0.1:7400"
WIDTH, HEIGHT = 640, 480
PROGRAM = """
using Viewcast;
var options = new ViewerOptions { AcceptsPartialFrames = true, SyncScope = SyncScope.Site };
using var viewer = new Viewer(new ConnectionOptions(args[0], args[1]), options);
using var receiver = new PointCloudReceiver(viewer);
viewer.SetRanking("nyc/0", "nyc/1");
Thread.Sleep(4000);
for (long endTimeUs = viewer.TimeUs + 8_000_000; viewer.TimeUs < endTimeUs; Thread.Sleep(10))
    if (receiver.TryTakePoints(out var points)) Console.WriteLine(points.Count);
"""


def generate_tick_times(publisher, tick_stride):
    for index in itertools.count():
        publisher.wait_until(time_us := publisher.take_tick_us())
        if index % tick_stride == 0:
            yield time_us, time_us


def generate_free_running_times(publisher, frames_per_second):
    wait_for_precondition(lambda: publisher.get_status().has_grid, "the capture grid")
    # At this phase, every second capture lies halfway between two ticks.
    for time_us in itertools.count(publisher.take_tick_us() + 2000, round(1e6 / frames_per_second)):
        publisher.wait_until(time_us)
        yield time_us, 0


def publish_images(camera_index, generate_times, parameter):
    camera = rgbd.Camera(WIDTH, HEIGHT, viewcast.Pose(position=(camera_index, 1, 3)), (600, 600), (320, 240))
    depths, colors = (2000).to_bytes(2, "little") * (WIDTH * HEIGHT), bytes(3 * WIDTH * HEIGHT)
    layers = rgbd.Encoder(layer_count=1).encode_image(camera, depths, colors)
    publisher = viewcast.Publisher([GATEWAY], get_credential("nyc", f"camera-{camera_index}"))
    for capture_time_us, tick_time_us in generate_times(publisher, parameter):
        rgbd.publish_layers(publisher, layers, capture_time_us=capture_time_us, tick_time_us=tick_time_us)


def check_point_counts():
    command = build_csharp_program(PROGRAM)
    create_space(["nyc"])
    start_gateway("nyc", 0, GATEWAY)
    time.sleep(2)
    start_thread(publish_images, 0, *((generate_tick_times, 2) if IS_CONTROL else (generate_free_running_times, 10)))
    start_thread(publish_images, 1, generate_tick_times, 1)
    output = subprocess.check_output([*command, get_credential("nyc", "viewer-display"), GATEWAY], timeout=30)
    point_counts = list(map(int, output.split()))
    if len(point_counts) < 15:
        raise RuntimeError(f"only {len(point_counts)} point clouds arrived")
    incomplete_count = sum(count < 2 * WIDTH * HEIGHT for count in point_counts)
    return incomplete_count <= 2, f"both cameras in {len(point_counts)} point clouds", f"{incomplete_count} with one"


run_case(check_point_counts)
