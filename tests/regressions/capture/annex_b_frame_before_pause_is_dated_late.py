"""A 15 fps source writes Annex B to `camera --live`, and pauses for 2 s.

Expected (promise 1): no frame is delivered long after it was written. The control has no pause.
"""

import subprocess
import time

import viewcast
from harness.case import IS_CONTROL, VIEWCAST, require_condition, run_case, start_process
from harness.loopback_space import GATEWAY_ADDRESS, get_connection_options, get_credential, start_single_site


def check_capture_times():
    start_single_site()
    arguments = [
        VIEWCAST,
        "camera",
        *get_connection_options("a", "camera-0"),
        "--input",
        "-",
        "--max-capture-delay-ms",
        20,
    ]
    camera = start_process(arguments, "camera.log", stdin=subprocess.PIPE, bufsize=0)
    viewer = viewcast.Viewer([GATEWAY_ADDRESS], get_credential("a", "viewer-display"))
    viewer.set_ranking(["a/0"])
    errors_ms = []
    for index in range(90):
        units = [b"\x67\x42\x00\x1e\x80", b"\x68\xce\x38\x80", b"\x65\x88%020d" % viewer.get_time_us()]
        camera.stdin.write(b"".join(b"\x00\x00\x00\x01" + unit for unit in units))
        time.sleep(2 if index == 60 and not IS_CONTROL else 1 / 15)
        for event in iter(viewer.poll_event, None):
            for frame in getattr(event, "frames", []):
                errors_ms.append((frame.capture_time_us - int(frame.payload[-20:])) / 1000)
    require_condition(len(errors_ms) > 30, f"only {len(errors_ms)} frames arrived")
    return max(errors_ms) < 1000, "capture times within 1 s of the writes", f"{max(errors_ms):.0f} ms"


run_case(check_capture_times)
