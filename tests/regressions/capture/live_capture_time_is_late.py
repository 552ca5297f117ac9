"""A 15 fps source writes frames to `camera --live`, each holding the time of its exposure, 50 ms earlier.

Expected: the capture time, from which the deadline and the 33 ms window count, is that of the exposure.
"""

import statistics
import struct
import subprocess
import time

import viewcast
from harness.case import IS_CONTROL, VIEWCAST, require_condition, run_case, start_process
from harness.loopback_space import GATEWAY_ADDRESS, get_connection_options, get_credential, start_single_site


def check_case():
    start_single_site()
    options = ["--input", "-", "--format", "framed", "--free-running" if IS_CONTROL else "--live"]
    arguments = [VIEWCAST, "camera", *get_connection_options("a", "camera-0"), *options]
    camera = start_process(arguments, "camera.log", stdin=subprocess.PIPE, bufsize=0)
    viewer = viewcast.Viewer([GATEWAY_ADDRESS], get_credential("a", "viewer-display"))
    viewer.set_ranking(["a/0"])
    errors_ms = []
    for _ in range(90):
        exposure_time_us = viewer.get_time_us() - 50_000
        camera.stdin.write(struct.pack("<IBBHqq", 8, 2, 1, 0, exposure_time_us, exposure_time_us))
        time.sleep(1 / 15)
        for event in iter(viewer.poll_event, None):
            for frame in getattr(event, "frames", []):
                errors_ms.append(abs(frame.capture_time_us - struct.unpack("<q", frame.payload)[0]) / 1000)
    require_condition(errors_ms, "no frame arrived")
    error_ms = statistics.median(errors_ms)
    return error_ms < 10, "capture times within 10 ms of the exposures", f"{error_ms:.0f} ms"


run_case(check_case)
