"""ffmpeg feeds `camera --live` a steady 12 fps in a space of 15 fps. The control has 15 fps.

Expected (docs/monitoring.md): no `camera_skipping` warning, whose remedy is "a lower, steady frame rate".
"""

import time

from harness.case import IS_CONTROL, require_condition, require_programs, run_case, start_process
from harness.inter_coded_pipe import make_ffmpeg_camera_command
from harness.wan_space import WanSpace


def check_problems():
    require_programs("ffmpeg")
    space = WanSpace()
    space.add_mesh(["a", "b"])
    space.start_sites()
    source = f"testsrc=s=160x120:r={15 if IS_CONTROL else 12}"
    options = space.get_connection_options("camera", "b", 0)
    start_process(make_ffmpeg_camera_command(source, "-preset veryfast -tune zerolatency -g 12", options), "camera.log")
    viewer = space.open_viewer("a", ["b/0"])
    viewer.require_frames("b/0")
    time.sleep(18)
    frame_count = viewer.count_frames("b/0", 10)
    require_condition(frame_count >= 118, f"the viewer has only {frame_count} of 120 frames")
    kinds = space.list_problem_kinds("a")
    return "camera_skipping" not in kinds, "no camera_skipping", f"{kinds}, with {frame_count} of 120 frames"


run_case(check_problems)
