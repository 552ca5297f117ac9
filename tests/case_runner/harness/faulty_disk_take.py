"""A recording of point clouds, and its export from a disk with an unreadable block."""

import array
import os
from pathlib import Path

from harness.case import IS_CONTROL, VIEWCAST, compile_shim, run_viewcast, start_process
from harness.loopback_space import get_connection_options, make_ring_pose, start_single_site
from viewcast import rgbd

IMAGE_SIZE = 64


def record_take():
    start_single_site()
    camera = rgbd.Camera(IMAGE_SIZE, IMAGE_SIZE, make_ring_pose(0, 3), (50, 50), (32, 32))
    depths, colors = array.array("H", [3000] * IMAGE_SIZE**2), os.urandom(3 * IMAGE_SIZE**2)
    Path("frame").write_bytes(rgbd.Encoder(layer_count=1).encode_image(camera, depths, colors)[0])
    input_options = ["--input", "frame", "--format", "files", "--loop"]
    start_process([VIEWCAST, "camera", *get_connection_options("a", "camera-0"), *input_options], "camera.log")
    options = ["--stream", "a/0", "--duration-s", 10, "--max-gap-s", 10]
    run_viewcast("record", "take.mcap", *get_connection_options("a", "viewer-display"), *options)


def export_take(output_directory, **options):
    """Returns the exit code and the number of PLY files."""
    result = run_viewcast("export", "take.mcap", output_directory, check=False, **options)
    print(result.stderr)
    return result.returncode, len(list(Path(output_directory).glob("*.ply")))


def make_fault_environment(good_read_count):
    """The block at a fifth of the file fails after `good_read_count` reads, except in the control."""
    if IS_CONTROL:
        return os.environ
    return os.environ | {
        "LD_PRELOAD": compile_shim("read_fault"),
        "BAD_OFFSET": str(os.path.getsize("take.mcap") // 5),
        "GOOD_READ_COUNT": str(good_read_count),
    }
