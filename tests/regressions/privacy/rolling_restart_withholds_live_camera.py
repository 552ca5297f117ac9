"""A site was off the air earlier (control: never). Its gateways restart 2.2 s apart while x264 feeds `camera --live`.

Expected: a viewer at another site has no gap of over 1 s.
"""

import signal
import time

from harness.case import IS_CONTROL, require_programs, run_case, run_viewcast, start_process
from harness.inter_coded_pipe import make_ffmpeg_camera_command
from harness.wan_space import WanSpace

ENCODER_OPTIONS = "-tune zerolatency -g 45"


def check_gap():
    require_programs("ffmpeg")
    space = WanSpace()
    space.add_mesh("ab", gateway_count=2)
    space.start_sites()
    options = [*space.get_connection_options("camera", "a", 0), "--gateway", space.get_addresses("a")[1]]
    start_process(make_ffmpeg_camera_command("testsrc=size=160x120:rate=15", ENCODER_OPTIONS, options), "camera.log")
    log = space.open_viewer("b", ["a/0"])
    log.require_frames("a/0")
    for command in [] if IS_CONTROL else ["off", "on"]:
        run_viewcast("air", command, f"http://127.0.0.1:{space.get_http_port('a', 0)}")
    log.require_frames("a/0", len(log.frames["a/0"]) + 45)
    start_time = time.monotonic()
    for _ in range(2):
        space.restart_active_gateway("a", signal.SIGTERM, downtime_s=0)
        time.sleep(2.2)
    time.sleep(4)
    gap_s = log.get_longest_gap_s("a/0", start_time)
    return gap_s <= 1, "a gap of at most 1 s", f"{gap_s} s"


run_case(check_gap)
