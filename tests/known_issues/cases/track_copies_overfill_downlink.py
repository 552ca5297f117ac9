"""A downlink falls to 3.5 Mbps. Two copies of its track of 0.8 Mbps and of its voice fit 75% of that.

Expected: the track is delivered or has the state `bandwidth`. In the control, the downlink has 20 Mbps.
"""

import time

from harness.case import IS_CONTROL, run_case, wait_for_precondition
from harness.sized_tracks import start_sized_track
from harness.wan_space import WanSpace


def check_delivery():
    space = WanSpace()
    space.add_mesh("abc", delay_ms=30)
    space.start_sites()
    space.start_cameras("a")
    viewer = space.open_viewer("b", ["a/0"])
    for name, payload_size in (("mesh", 2000), ("voice", 320)):
        start_sized_track(space, name, payload_size)
    subscriber = space.open_subscriber("b", ["a/*"])
    messages = subscriber.messages["a/mesh"]
    wait_for_precondition(lambda: len(messages) > 200, "200 messages")
    space.limit_downlink("b", 20 if IS_CONTROL else 3.5)
    time.sleep(10)
    first_index, states = len(messages), set()
    for _ in range(150):
        states.update(info.state for info in subscriber.client.list_tracks() if info.track == "a/mesh")
        time.sleep(0.1)
    sequences = [sequence for _, _, sequence in messages[first_index - 1 :]]
    lost_count = sequences[-1] - sequences[0] + 1 - len(sequences)
    return (
        states == {"bandwidth"} or (lost_count <= 7 and len(sequences) > 600),
        "at most 1% loss, or the state bandwidth",
        f"{lost_count} lost and {len(sequences)} delivered with {states}, and {viewer.count_frames('a/0', 15)} frames",
    )


run_case(check_delivery, expected_failure="intermittent")
