"""The active gateway of a track's site is paused for 9 s, three times. Its sibling takes over, and stays healthy.

Expected: no message is lost when the paused gateway resumes. The control pauses it for 2 s.
"""

import itertools
import signal
import time

from harness.case import IS_CONTROL, run_case, start_thread, wait_for_precondition
from harness.wan_space import WanSpace
from viewcast.tracks import TrackClient


def publish_messages(client):
    while True:
        client.publish_message(bytes(100))
        time.sleep(0.025)


def check_messages():
    space = WanSpace()
    space.add_mesh(["a", "b"], delay_ms=60, gateway_count=2)
    space.start_sites()
    start_thread(publish_messages, TrackClient(space.get_addresses("b"), space.get_credential("track", "b", "music")))
    messages = space.open_subscriber("a", ["b/music"]).messages["b/music"]
    wait_for_precondition(lambda: len(messages) > 150, "150 messages")
    lost_counts, takeover_count = [], 0
    for _ in range(3):
        index = space.find_active_index("b")
        space.processes[f"b-{index}"].send_signal(signal.SIGSTOP)
        time.sleep(2 if IS_CONTROL else 9)
        start_index = len(messages) - 1
        space.processes[f"b-{index}"].send_signal(signal.SIGCONT)
        time.sleep(4)
        lost_counts.append(sum(last[2] - first[2] - 1 for first, last in itertools.pairwise(messages[start_index:])))
        takeover_count += space.find_active_index("b") == index
    actual = f"{lost_counts}, and {takeover_count} takeovers by the resumed gateway"
    return not any(lost_counts), "0 lost messages at each resumption", actual


run_case(check_messages, expected_failure="intermittent")
