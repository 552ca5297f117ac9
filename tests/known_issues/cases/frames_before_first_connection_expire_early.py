"""The space's deadline is 5 s. The gateway is paused for a new publisher's first 1.5 s, during which it publishes.

Expected: the gateway answers before those frames' deadline, so they are sent and its status counts them.
"""

import signal
import time

import viewcast
from harness.case import IS_CONTROL, require_condition, run_case, wait_until
from harness.clients import read_status
from harness.loopback_space import GATEWAY_ADDRESS, start_single_site


def check_case():

    gateway = start_single_site(tables='[space]\ndeadline_ms = 5000\n[http]\nlisten = "127.0.0.1:8400"')
    time.sleep(3)

    def publish_frames(frame_count):
        for _ in range(frame_count):
            publisher.wait_until(time_us := publisher.take_tick_us())
            publisher.publish_frame(bytes(100), capture_time_us=time_us, tick_time_us=time_us, is_keyframe=True)

    if not IS_CONTROL:
        gateway.send_signal(signal.SIGSTOP)
    publisher = viewcast.Publisher([GATEWAY_ADDRESS], "space/credentials/a/camera-0.pem")
    if IS_CONTROL:  # The same pause after the first connection.
        require_condition(wait_until(lambda: publisher.get_status().is_connected, 5), "no connection within 5 s")
        time.sleep(1)
        gateway.send_signal(signal.SIGSTOP)
    publish_frames(22)
    gateway.send_signal(signal.SIGCONT)
    publish_frames(23)
    require_condition(publisher.get_status().is_connected, "no connection within 1.5 s of the pause's end")
    time.sleep(2)
    frame_count = read_status(8400)["gateways"][0]["cameras"][0]["frame_count"]
    return frame_count >= 44, "45 frames at the gateway", frame_count


run_case(check_case, expected_failure="intermittent")
