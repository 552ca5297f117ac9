"""`x264enc` (settings of docs/encoders.md) `! h264parse config-interval=-1 ! viewcastsink` sees two scene changes
within 0.33 s.

Expected: the pipeline keeps publishing, because it has neither intra refresh nor open GOPs.
"""

import random
import time

from harness.case import IS_CONTROL, require_condition, run_case
from harness.clients import ViewerLog
from harness.gstreamer_camera import HEIGHT, WIDTH, X264, require_plugin, start_piped_camera, write_pictures
from harness.loopback_space import GATEWAY_ADDRESS, get_credential, start_single_site


def check_case():
    require_plugin()
    start_single_site()
    time.sleep(1)
    camera = start_piped_camera(f"{X264} ! h264parse config-interval=-1")
    log = ViewerLog([GATEWAY_ADDRESS], get_credential("a", "viewer-display"), ["a/0"])
    scenes = [random.Random(0 if IS_CONTROL else seed).randbytes(WIDTH * HEIGHT) for seed in range(3)]
    write_pictures(camera, [scenes[0]] * 60 + [scenes[1]] * 5 + [scenes[2]] * 85)
    exit_code = camera.poll()
    frame_count = len(log.frames["a/0"])
    require_condition(frame_count > 30, f"only {frame_count} frames arrived before the flash")
    got = f"{frame_count} frames, pipeline {'running' if exit_code is None else f'exited with {exit_code}'}"
    return exit_code is None and frame_count > 120, "about 150 frames, pipeline running", got


run_case(check_case)
