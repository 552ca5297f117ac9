"""A camera with three layers (1, 3 and 11 Mbps at full quality) obeys its advice. A viewer of whole frames is behind a
link of 3 Mbps and 100 ms.

Expected: the advice keeps its limits while the stream is refused, so the frames shrink and the viewer gets them. The
control keeps the last limit itself.
"""

import viewcast
from harness.case import IS_CONTROL, require_condition, run_case
from harness.wan_space import WanSpace

FULL_SIZES = [8000, 25_000, 90_000]
FRAMES_PER_SECOND = 15


def check_case():

    space = WanSpace()
    space.add_mesh("ab", delay_ms=100)
    space.limit_rate("a", 3, destination="b", queue_ms=58)
    space.start_sites()
    log = space.open_viewer("b", ["a/0"])
    publisher = viewcast.Publisher(
        space.get_addresses("a"), space.get_credential("camera", "a", 0), layer_utilities=[0.3, 0.6, 1]
    )
    sizes, had_limits, reset_count = list(FULL_SIZES), [False] * 3, 0
    for index in range(30 * FRAMES_PER_SECOND):
        publisher.wait_until(time_us := publisher.take_tick_us())
        for layer_index, full_size in enumerate(FULL_SIZES):
            advice = publisher.get_layer_advice(layer_index)
            limits = [
                *filter(None, (advice.target_bits_per_second // (8 * FRAMES_PER_SECOND), advice.max_keyframe_size))
            ]
            reset_count += had_limits[layer_index] and not limits and advice.is_requested
            had_limits[layer_index] = bool(limits)
            if limits or not IS_CONTROL:
                sizes[layer_index] = min([full_size, *limits])
        publisher.wait_until(time_us + 50_000)  # The encoding time.
        upper_layers = [viewcast.Layer(bytes(size), True) for size in sizes[1:]]
        publisher.publish_frame(
            bytes(sizes[0]), capture_time_us=time_us, tick_time_us=time_us, is_keyframe=True, upper_layers=upper_layers
        )
        if index == 10 * FRAMES_PER_SECOND:
            log.frames.clear()
            reset_count = 0
    require_condition(
        had_limits[0] and log.viewer.get_status().is_connected, "no advice arrived, or the viewer has no connection"
    )
    frame_count = len(log.frames["a/0"])
    got = f"{frame_count}; a requested layer's advice fell to 0 (no limit) {reset_count} times"
    return frame_count >= 75, "at least 75 of the 300 frames from 10 s to 30 s", got


run_case(check_case, expected_failure="intermittent")
