"""A rig keeps selecting exposures, but its encoder stops, so it publishes no more frames.

Expected: within 3 s the cause is `camera_stalled`. In the control, the rig disconnects, and is `camera_offline`.
"""

import threading
import time

import viewcast
from harness.case import IS_CONTROL, run_case, start_thread, wait_until
from harness.clients import ViewerLog
from harness.loopback_space import GATEWAY_ADDRESS, get_credential, start_single_site


def publish_frames(stop_event):
    credential = get_credential("a", "camera-0")
    publisher = viewcast.Publisher([GATEWAY_ADDRESS], credential, sensor_frames_per_second=30)
    time_us = publisher.get_time_us()
    while not (IS_CONTROL and stop_event.is_set()):
        time_us += 33_333
        publisher.wait_until(time_us)
        if publisher.select_exposure(time_us) and not stop_event.is_set():
            publisher.publish_frame(bytes(1000), capture_time_us=time_us, is_keyframe=True)
    publisher.close()


def check_reason():
    start_single_site()
    stop_event = threading.Event()
    start_thread(publish_frames, stop_event)
    log = ViewerLog([GATEWAY_ADDRESS], get_credential("a", "viewer-display"), ["a/0"])
    log.require_frames("a/0", 75)
    stop_event.set()
    stop_time = time.monotonic()
    cause = "camera_offline" if IS_CONTROL else "camera_stalled"
    wait_until(lambda: any(refusal.cause == cause for refusal in log.list_refusals("a/0", stop_time)), 15)
    delay_s = time.monotonic() - stop_time
    return delay_s < 3, f"{cause} within 3 s", f"{log.statuses['a/0']} after {delay_s:.1f} s"


run_case(check_reason)
