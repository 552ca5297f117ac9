"""`record`, whose default sync scope is `site`, takes a camera of 10 fps and another site's of 15 fps, without a fault.

Expected: the take has the frames of both, since all meet the deadline. The control's slower camera has 12 fps.
"""

import itertools
import time

import viewcast
from harness.case import IS_CONTROL, run_case, start_thread
from harness.inter_coded_take import count_recorded_frames, start_recorder, start_two_sites

FRAME_RATES = {"a": 12 if IS_CONTROL else 10, "b": 15}
DURATION_S = 15


def publish_frames(addresses, credential, frames_per_second):
    publisher = viewcast.Publisher(addresses, credential)
    start_time_us = publisher.get_time_us()
    for index in itertools.count():
        publisher.wait_until(time_us := start_time_us + round(index * 1e6 / frames_per_second))
        publisher.publish_frame(bytes(1000), capture_time_us=time_us, is_keyframe=True)


def check_frame_counts():
    space = start_two_sites()
    for site, rate in FRAME_RATES.items():
        start_thread(publish_frames, space.get_addresses(site), space.get_credential("camera", site, 0), rate)
    time.sleep(4)
    exit_code = start_recorder(space, [f"{site}/0" for site in FRAME_RATES], DURATION_S).wait()
    counts = [count_recorded_frames(f"{site}/0") for site in FRAME_RATES]
    expected_counts = [rate * DURATION_S for rate in FRAME_RATES.values()]
    is_correct = all(count >= 0.95 * expected for count, expected in zip(counts, expected_counts, strict=True))
    return is_correct, f"95% of {expected_counts} frames", f"{counts}, and the exit code {exit_code}"


run_case(check_frame_counts)
