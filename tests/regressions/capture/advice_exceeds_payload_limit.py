"""A viewer watches another site in a space of one frame a second and a long deadline, so that any frame fits.

Expected: a frame of the advised size can be published. The control publishes 1,000 bytes.
"""

import viewcast
from harness.case import IS_CONTROL, run_case, wait_for_precondition
from harness.wan_space import WanSpace


def check_advised_size():
    space = WanSpace()
    space.add_mesh(["a", "b"], camera_count=1, tables="[space]\ndeadline_ms = 10000\nframes_per_second = 1")
    space.start_sites()
    space.open_viewer("b", ["a/0"])
    publisher = viewcast.Publisher(space.get_addresses("a"), space.get_credential("camera", "a", 0))

    def publish_frame(size):
        publisher.wait_until(time_us := publisher.take_tick_us())
        publisher.publish_frame(bytes(size), capture_time_us=time_us, is_keyframe=True)
        return publisher.get_layer_advice(0).max_keyframe_size

    wait_for_precondition(lambda: publish_frame(1000) > 8_000_000, "advice of over 8 MB")
    size = 1000 if IS_CONTROL else publisher.get_layer_advice(0).max_keyframe_size
    try:
        publish_frame(size)
    except viewcast.InvalidArgumentError as error:
        return False, "a published frame", str(error)
    return True, "a published frame", f"one of {size} bytes"


run_case(check_advised_size)
