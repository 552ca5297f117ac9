"""A 15 fps FLV source that counts frames runs at 7.5 fps for 2 s in `camera --live`.

Expected: the frames that are written on time afterwards are delivered. The control pauses for 1 s instead.
"""

import subprocess
import time

import viewcast
from harness.case import IS_CONTROL, VIEWCAST, require_condition, run_case, start_process
from harness.inter_coded_pipe import FLV_HEADER, encode_flv_tag
from harness.loopback_space import GATEWAY_ADDRESS, get_connection_options, get_credential, start_single_site

RESUME_INDEX, FRAME_COUNT = 80, 170


def check_frames():
    start_single_site()
    options = ["--input", "-", "--format", "flv", "--live", "--max-capture-delay-ms", 20]
    arguments = [VIEWCAST, "camera", *get_connection_options("a", "camera-0"), *options]
    camera = start_process(arguments, "camera.log", stdin=subprocess.PIPE, bufsize=0)
    viewer = viewcast.Viewer([GATEWAY_ADDRESS], get_credential("a", "viewer-display"))
    viewer.set_ranking(["a/0"])
    camera.stdin.write(FLV_HEADER)
    start_time = time.monotonic() + 2
    delivered_indexes = set()
    for index in range(FRAME_COUNT):
        delay_s = 1 if index >= RESUME_INDEX else 0 if IS_CONTROL else max(0, 1 - (RESUME_INDEX - index) / 15)
        time.sleep(max(0, start_time + index / 15 + delay_s - time.monotonic()))
        camera.stdin.write(encode_flv_tag(index, index / 15, keyframe_interval=1))
        for event in iter(viewer.poll_event, None):
            delivered_indexes.update(int(frame.payload[-20:]) for frame in getattr(event, "frames", []))
    require_condition(delivered_indexes, "no frame arrived")
    lost_count = len(set(range(RESUME_INDEX, FRAME_COUNT - 5)) - delivered_indexes)
    return lost_count <= 5, "at most 5 lost frames afterwards", lost_count


run_case(check_frames)
