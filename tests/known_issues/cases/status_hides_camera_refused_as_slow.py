"""A viewer refuses its second rank as `slow_camera`: it publishes 400 ms after capture, of a deadline of 1,000 ms.

In the control, the deadline is 300 ms, so that the gateway refuses the stream.
"""

import time

from harness.case import IS_CONTROL, require_condition, run_case
from harness.clients import read_status
from harness.delayed_camera_space import HTTP_PORT, start_delayed_camera_space


def check_status():
    viewer = start_delayed_camera_space(["a/0", "a/1"], delay_tick_count=6, deadline_ms=300 if IS_CONTROL else 1000)
    time.sleep(14)
    require_condition(viewer.statuses["a/1"] == "unreachable/slow_camera", f"the viewer has {viewer.statuses}")
    status = read_status(HTTP_PORT)
    is_refused = status["gateways"][0]["viewers"][0]["ranking"][1]["is_refused"]
    problems = [(entry["kind"], entry["remedy"]) for entry in status["problems"]]
    is_correct = is_refused and [kind for kind, _ in problems] == ["camera_slow"]
    return is_correct, "is_refused and camera_slow", f"is_refused {is_refused} and {problems}"


run_case(check_status, expected_failure="intermittent")
