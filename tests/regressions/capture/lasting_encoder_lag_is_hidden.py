"""An FLV encoder with true timestamps falls 0.5 s behind for `camera --live`, and stays there.

Expected: no delivered frame has a capture time much later than its exposure.
"""

import subprocess
import time

import viewcast
from harness.case import IS_CONTROL, VIEWCAST, require_condition, run_case, start_process
from harness.inter_coded_pipe import FLV_HEADER, encode_flv_tag
from harness.loopback_space import GATEWAY_ADDRESS, get_connection_options, get_credential, start_single_site


def check_case():
    start_single_site()
    options = ["--input", "-", "--format", "flv", "--live", "--timestamp-clock", "monotonic"]
    arguments = [VIEWCAST, "camera", *get_connection_options("a", "camera-0"), *options]
    camera = start_process(arguments, "camera.log", stdin=subprocess.PIPE, bufsize=0)
    viewer = viewcast.Viewer([GATEWAY_ADDRESS], get_credential("a", "viewer-display"))
    viewer.set_ranking(["a/0"])
    camera.stdin.write(FLV_HEADER)
    start_time_us = viewer.get_time_us()
    errors_ms = []
    for index in range(140):
        exposure_time_us = start_time_us + index * 67_000
        lag_us = 0 if IS_CONTROL else min(max(0, index - 50) * 20_000, 500_000)
        time.sleep(max(0, exposure_time_us + lag_us - viewer.get_time_us()) / 1e6)
        camera.stdin.write(encode_flv_tag(exposure_time_us, exposure_time_us / 1e6, keyframe_interval=1))
        for event in iter(viewer.poll_event, None):
            for frame in getattr(event, "frames", []):
                errors_ms.append((frame.capture_time_us - int(frame.payload[-20:])) / 1000)
    require_condition(errors_ms, "no frame arrived")
    return max(errors_ms) < 300, "capture times within 300 ms of the exposures", f"{max(errors_ms):.0f} ms"


run_case(check_case)
