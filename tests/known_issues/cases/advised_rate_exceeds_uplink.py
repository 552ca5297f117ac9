"""A camera with one layer of 30 Mbps at full quality obeys every figure of its advice. Its site's uplink is limited to
2 Mbps.

Expected: the advised rate is one that the path can carry, so the viewer at the other site gets frames after a few
seconds.
"""

import time

import viewcast
from harness.case import IS_CONTROL, require_condition, run_case
from harness.wan_space import WanSpace

UPLINK_MBPS = 2
FULL_FRAME_SIZE = 80_000 if IS_CONTROL else 250_000
FRAMES_PER_SECOND = 15


def check_case():

    space = WanSpace()
    space.add_mesh("ab", delay_ms=40, site_keys=f"uplink_limit_mbps = {UPLINK_MBPS}")
    space.start_sites()
    log = space.open_viewer("b", ["a/0"])
    time.sleep(4)
    publisher = viewcast.Publisher(space.get_addresses("a"), space.get_credential("camera", "a", 0))
    advised_rates_mbps = []
    for index in range(15 * FRAMES_PER_SECOND):
        publisher.wait_until(time_us := publisher.take_tick_us())
        advice = publisher.get_layer_advice(0)
        limits = (FULL_FRAME_SIZE, advice.target_bits_per_second // (8 * FRAMES_PER_SECOND), advice.max_keyframe_size)
        publisher.publish_frame(
            bytes(min(filter(None, limits))), capture_time_us=time_us, tick_time_us=time_us, is_keyframe=True
        )
        if index == 5 * FRAMES_PER_SECOND:
            log.frames.clear()
        if index >= 5 * FRAMES_PER_SECOND:
            advised_rates_mbps.append(advice.target_bits_per_second / 1e6)
    require_condition(
        publisher.get_status().is_connected and log.viewer.get_status().is_connected, "a client has no connection"
    )
    frame_count = len(log.frames["a/0"])
    got = f"{frame_count}, with advised rates from {advised_rates_mbps[0]:.1f} to {advised_rates_mbps[-1]:.1f} Mbps"
    return frame_count >= 120, "about 150 frames from 5 s to 15 s", got


run_case(check_case, expected_failure="intermittent")
