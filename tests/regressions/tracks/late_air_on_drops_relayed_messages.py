"""A studio goes on the air while its link to a subscriber's site is cut, and a third site relays its track. The link
returns 2 s after the messages have resumed.

Expected: the subscriber loses no later message. In the control, the studio goes on the air before the cut.
"""

import time

from harness.case import IS_CONTROL, run_case, run_viewcast, wait_for_precondition
from harness.wan_space import WanSpace


def check_messages():
    space = WanSpace()
    space.add_mesh("abc", delay_ms=60)
    space.start_sites()
    space.start_cameras("b")
    space.open_viewer("a", ["b/0"])
    space.start_track("a", "music")
    messages = space.open_subscriber("b", ["a/music"]).messages["a/music"]
    wait_for_precondition(lambda: len(messages) > 150, "150 messages")
    url = f"http://127.0.0.1:{space.get_http_port('a', 0)}"
    run_viewcast("air", "off", url)
    time.sleep(1)
    if IS_CONTROL:
        run_viewcast("air", "on", url)
    time.sleep(1)
    space.set_link("a", "b", 60, loss_ratio=1)
    time.sleep(2)
    message_count = len(messages)
    run_viewcast("air", "on", url)
    wait_for_precondition(lambda: len(messages) > message_count + 100, "100 relayed messages", 5)
    first_index = len(messages) - 1
    space.set_link("a", "b", 60)
    time.sleep(4)
    sequences = [sequence for _, _, sequence in messages[first_index:]]
    lost_count = sequences[-1] - sequences[0] + 1 - len(sequences)
    return lost_count == 0 and len(sequences) > 100, "no lost message", f"{lost_count} lost, {len(sequences)} delivered"


run_case(check_messages)
