"""Both gateways of a publisher's site pause for 0.7 s, and the standby resumes 1 s after the active one. The deadline
is 2 s.

Expected: a subscriber at another site loses no message. In the control, both gateways resume together.
"""

import signal
import time

from harness.case import IS_CONTROL, run_case, wait_for_precondition
from harness.wan_space import WanSpace


def check_messages():
    space = WanSpace()
    space.add_mesh("ab", delay_ms=40, gateway_count=2, tables="[space]\ndeadline_ms = 2000")
    space.start_sites()
    space.start_track("a", "music")
    messages = space.open_subscriber("b", ["a/music"]).messages["a/music"]
    wait_for_precondition(lambda: len(messages) > 200, "200 messages")
    active_index = space.find_active_index("a")
    active, standby = (space.processes[f"a-{index}"] for index in (active_index, 1 - active_index))
    first_index = len(messages) - 1
    standby.send_signal(signal.SIGSTOP)
    active.send_signal(signal.SIGSTOP)
    time.sleep(0.7)
    active.send_signal(signal.SIGCONT)
    time.sleep(0 if IS_CONTROL else 1)
    standby.send_signal(signal.SIGCONT)
    time.sleep(4)
    sequences = [sequence for _, _, sequence in messages[first_index:]]
    lost_count = sequences[-1] - sequences[0] + 1 - len(sequences)
    return lost_count == 0 and len(sequences) > 100, "no lost message", f"{lost_count} lost, {len(sequences)} delivered"


run_case(check_messages)
