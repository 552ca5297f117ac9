"""A viewer's top rank is a healthy camera of 5 fps in a space of 15 fps, and it gets every frame of both streams."""

import time

from harness.case import IS_CONTROL, require_condition, run_case
from harness.clients import read_status
from harness.delayed_camera_space import HTTP_PORT, start_delayed_camera_space


def check_problems():
    viewer = start_delayed_camera_space(["a/1", "a/0"], ticks_per_frame=1 if IS_CONTROL else 3)
    time.sleep(14)
    counts = [viewer.count_frames(stream, 10) for stream in viewer.frames.copy()]
    require_condition(len(counts) == 2 and min(counts) >= 48 and max(counts) >= 144, f"frames were lost: {counts}")
    problems = [(entry["kind"], entry["description"], entry["remedy"]) for entry in read_status(HTTP_PORT)["problems"]]
    is_correct = all(kind != "viewer_losing_frames" for kind, _, _ in problems)
    return is_correct, "no viewer_losing_frames", f"{sorted(counts)} frames in 10 s, and {problems}"


run_case(check_problems, expected_failure="intermittent")
