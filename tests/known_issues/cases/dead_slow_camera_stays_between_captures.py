"""A camera that captures every 5 s closes its publisher, so its gateway knows at once that it is gone.

Expected: within 2 s the viewer's cause is no longer `between_captures`, which says that the camera is healthy.
"""

import time

import viewcast
from harness.case import IS_CONTROL, require_condition, run_case, start_process, start_thread, wait_until
from harness.clients import make_camera_command
from harness.loopback_space import GATEWAY_ADDRESS, get_credential, start_single_site

TICK_STRIDE = 5 if IS_CONTROL else 75


def check_case():

    start_single_site()
    start_process(make_camera_command(get_credential("a", "camera-0"), [GATEWAY_ADDRESS], 2000), "camera.log")
    viewer = viewcast.Viewer([GATEWAY_ADDRESS], get_credential("a", "viewer-display"))
    viewer.set_ranking(["a/0", "a/1"])
    statuses = []

    def receive_statuses():
        for event in viewer:
            if isinstance(event, viewcast.StreamStatus) and event.stream == "a/1":
                statuses.append((time.monotonic(), "GRANTED" if event.is_granted else event.detail.cause.name))

    start_thread(receive_statuses)
    time.sleep(2)
    with viewcast.Publisher([GATEWAY_ADDRESS], "space/credentials/a/camera-1.pem") as publisher:
        for index in range(max(6 * TICK_STRIDE, 60) + 3):
            publisher.wait_until(time_us := publisher.take_tick_us())
            if index % TICK_STRIDE == 0:
                publisher.publish_frame(bytes(100), capture_time_us=time_us, tick_time_us=time_us, is_keyframe=True)
    close_time = time.monotonic()
    require_condition(wait_until(lambda: statuses[-1][1] == "CAMERA_OFFLINE", 30), "the stream is never offline")
    print([(round(status_time - close_time, 1), cause) for status_time, cause in statuses[-8:]])
    require_condition(
        any(cause == "BETWEEN_CAPTURES" for _, cause in statuses), "the stream was never between_captures"
    )
    healthy_causes = ("GRANTED", "BETWEEN_CAPTURES")
    delay_s = (
        min(
            status_time
            for status_time, cause in statuses
            if status_time > close_time - 0.1 and cause not in healthy_causes
        )
        - close_time
    )
    return delay_s <= 2, "another cause within 2 s", f"between_captures for {delay_s:.1f} s"


run_case(check_case, expected_failure="intermittent")
