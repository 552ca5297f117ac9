"""An uplink falls from 200 to 12 Mbps, with a queue of 30 ms, under a 15 Mbps inter-coded stream that follows advice.

Expected: the advice falls, and the stream returns within a few seconds. The control's queue has 100 ms.
"""

import time

import viewcast
from harness.case import IS_CONTROL, run_case, start_thread
from harness.wan_space import WanSpace

FRAME_SIZE = 125_000


def publish_advised_frames(publisher):
    while True:
        publisher.wait_until(time_us := publisher.take_tick_us())
        advice, is_keyframe = publisher.get_layer_advice(0), publisher.take_keyframe_request()
        max_size = advice.max_keyframe_size if is_keyframe else advice.max_frame_size
        size = min(filter(None, (FRAME_SIZE, advice.target_bits_per_second // 8 // 15, max_size)))
        publisher.publish_frame(bytes(size), capture_time_us=time_us, tick_time_us=time_us, is_keyframe=is_keyframe)


def check_delivery():
    space = WanSpace()
    space.add_mesh(["a", "b"], delay_ms=40)
    space.start_sites()
    publisher = viewcast.Publisher(space.get_addresses("a"), space.get_credential("camera", "a", 0))
    start_thread(publish_advised_frames, publisher)
    viewer = space.open_viewer("b", ["a/0"])
    viewer.require_frames("a/0", 90)
    space.limit_rate("a", 12, queue_ms=100 if IS_CONTROL else 30)
    time.sleep(20)
    is_correct, expected, actual = viewer.check_recent_delivery(["a/0"])
    advised_mbps = publisher.get_layer_advice(0).target_bits_per_second / 1e6
    return is_correct, expected, f"{actual} and an advice of {advised_mbps:.0f} Mbps"


run_case(check_delivery)
