"""A phone's take has depths of 256 by 192, registered colours of 1920 by 1440, and rgb_intrinsics.txt for the colours.

Its principal point (960, 720) lies far outside the depth image. Expected: the matrix is scaled to the depths, or the
command warns or refuses. The control has the depth camera's matrix in intrinsics.txt.
"""

from harness.case import IS_CONTROL, require_condition, run_case, run_viewcast
from harness.single_studio import (
    read_stored_frames,
    write_bundles,
    write_color_image,
    write_depth_image,
    write_file,
    write_rig,
)


def check_lens():
    write_bundles()
    write_depth_image("take/depth/000000.png", 2000, 256, 192)
    write_color_image("take/rgb/000000.png", (200, 100, 50), 1920, 1440)
    if IS_CONTROL:
        write_file("take/intrinsics.txt", "200,0,128\n0,200,96\n0,0,1\n")
    else:
        write_file("take/rgb_intrinsics.txt", "1500,0,960\n0,1500,720\n0,0,1\n")
    write_rig('directory = "take"')
    result = run_viewcast("capture", "rig.toml", "--learn-room", check=False)
    if result.stderr:
        require_condition("intrinsics" in result.stderr, result.stderr)
        return (True, "the true geometry, or a message", (f"the command reports: {result.stderr.strip()}"))
    focal_length, _, center_x, *_ = read_stored_frames("rooms/camera-0.rgbd")[0][0]["intrinsic_matrix"]
    width_meters, offset_meters = 2 * 256 / focal_length, 2 * (128 - center_x) / focal_length
    return (
        abs(width_meters - 2.56) <= 0.05,
        "the true geometry, or a message",
        (
            f"a wall of 2.56 m at 2 m becomes {width_meters:.2f} m wide and moves by "
            f"{offset_meters:.2f} m, without a message"
        ),
    )


run_case(check_lens)
