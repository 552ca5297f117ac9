"""ffmpeg feeds `camera --live` a steady 12 fps in a space of 15 fps. The control has `--free-running`.

Expected (docs/monitoring.md): no `camera_skipping` warning, whose remedy is "a lower, steady frame rate".
"""

import time

from harness.case import IS_CONTROL, VIEWCAST, require_condition, require_programs, run_case, start_process
from harness.wan_space import WanSpace


def check_problems():
    require_programs("ffmpeg")
    space = WanSpace()
    space.add_mesh(["a", "b"])
    space.start_sites()
    options = ["--free-running" if IS_CONTROL else "--live", *space.get_connection_options("camera", "b", 0)]
    start_process(
        "ffmpeg -v error -f lavfi -i testsrc=s=160x120:r=12,realtime -pix_fmt yuv420p -c:v libx264 -preset veryfast "
        f"-tune zerolatency -g 12 -f flv - | {VIEWCAST} camera --input - --format flv {' '.join(options)}",
        "camera.log",
    )
    viewer = space.open_viewer("a", ["b/0"])
    viewer.require_frames("b/0")
    time.sleep(18)
    frame_count = viewer.count_frames("b/0", 10)
    require_condition(frame_count >= 118, f"the viewer has only {frame_count} of 120 frames")
    kinds = space.list_problem_kinds("a")
    return "camera_skipping" not in kinds, "no camera_skipping", f"{kinds}, with {frame_count} of 120 frames"


run_case(check_problems)
