"""A viewer's new view waits for a key frame, so the old view stays in effect. It limits the old view's stream to 1
layer.

Expected (viewcast.h): at most that many layers are delivered, "in every view from now on".
"""

import itertools
import time

import viewcast
from harness.case import IS_CONTROL, run_case, start_thread, wait_for_precondition
from harness.loopback_space import create_space, get_credential, start_gateway

GATEWAYS = ["127.0.0.1:7400"]


def publish_frames(camera_index, keyframe_interval):
    publisher = viewcast.Publisher(GATEWAYS, get_credential("nyc", f"camera-{camera_index}"), layer_utilities=[0.5, 1])
    for index in itertools.count():
        publisher.wait_until(time_us := publisher.take_tick_us())
        layer = viewcast.Layer(b"upper", is_keyframe := index % keyframe_interval == 0)
        publisher.publish_frame(
            b"base", capture_time_us=time_us, tick_time_us=time_us, is_keyframe=is_keyframe, upper_layers=[layer]
        )


def check_layer_counts():
    create_space(["nyc"])
    start_gateway("nyc", 0, GATEWAYS[0])
    time.sleep(2)
    for arguments in ((0, 1), (1, 250)):
        start_thread(publish_frames, *arguments)
    viewer = viewcast.Viewer(GATEWAYS, get_credential("nyc", "viewer-display"), accepts_partial_frames=True)

    def receive_layer_counts(duration_s):
        counts, end_time = [], time.monotonic() + duration_s
        while time.monotonic() < end_time:
            if isinstance(event := viewer.wait_for_event(0.05), viewcast.Instant):
                counts += [1 + len(frame.upper_layers) for frame in event.frames if frame.stream == "nyc/0"]
        return counts

    viewer.set_ranking(["nyc/0"])
    wait_for_precondition(lambda: 2 in receive_layer_counts(1), "a frame with 2 layers")
    if not IS_CONTROL:
        viewer.set_ranking(["nyc/1"])
    viewer.set_layer_limit("nyc/0", 1)
    receive_layer_counts(0.3)
    counts = wait_for_precondition(lambda: receive_layer_counts(2), "frames of nyc/0")
    return max(counts) == 1, "1 layer in each frame", f"2 layers in {counts.count(2)} of {len(counts)} frames"


run_case(check_layer_counts, expected_failure="intermittent")
