"""A 30 fps rig falls to 15 fps (dim light, or a driver that drops every second image), once at each of the two phases.

Expected (rigs.md): each tick of the 15 fps space still gets an exposure, so the viewer's frames have no long gap.
"""

import itertools
import threading

import viewcast
from harness.case import IS_CONTROL, run_case
from harness.loopback_space import create_space, get_credential, start_gateway

GATEWAYS = ["127.0.0.1:7400"]
SENSOR_PERIOD_US = 33_333


def measure_longest_gap_ms(camera_index, is_selecting, does_drop_follow_selected_exposure):
    viewer = viewcast.Viewer(GATEWAYS, get_credential("nyc", "viewer-display"))
    viewer.set_ranking([f"nyc/{camera_index}"])
    capture_times_us = []

    def receive_frames():
        for event in viewer:
            if isinstance(event, viewcast.Instant):
                capture_times_us.extend(frame.source_capture_time_us for frame in event.frames)

    thread = threading.Thread(target=receive_frames, daemon=True)
    thread.start()
    credential = get_credential("nyc", f"camera-{camera_index}")
    with viewer, viewcast.Publisher(GATEWAYS, credential, sensor_frames_per_second=30) as publisher:

        def submit_exposure(time_us):
            publisher.wait_until(time_us + 5000)
            previous_count = publisher.get_status().published_frame_count
            if not is_selecting or publisher.select_exposure(time_us):
                publisher.publish_frame(b"image", capture_time_us=time_us, is_keyframe=True)
            return publisher.get_status().published_frame_count > previous_count

        start_time_us = publisher.get_time_us()
        for time_us in range(start_time_us, start_time_us + 15_000_000, SENSOR_PERIOD_US):
            if submit_exposure(time_us) == does_drop_follow_selected_exposure and len(capture_times_us) > 60:
                break
        else:
            raise RuntimeError("timeout after 15 s waiting for 60 frames")
        period_us = SENSOR_PERIOD_US * (1 if IS_CONTROL else 2)
        for exposure_time_us in range(time_us + period_us, time_us + 4_000_000, period_us):
            submit_exposure(exposure_time_us)
    thread.join()
    return max(second - first for first, second in itertools.pairwise([*capture_times_us, exposure_time_us])) // 1000


def check_gaps():
    create_space(["nyc"], camera_count=4)
    start_gateway("nyc", 0, GATEWAYS[0])
    variants = itertools.product((True, False), repeat=2)
    gaps_ms = [measure_longest_gap_ms(index, *variant) for index, variant in enumerate(variants)]
    return (
        max(gaps_ms) <= 500,
        "gaps of at most 500 ms",
        f"{gaps_ms[:2]} ms with select_exposure and {gaps_ms[2:]} ms without it",
    )


run_case(check_gaps, expected_failure="intermittent")
