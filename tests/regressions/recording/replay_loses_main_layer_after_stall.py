"""`replay` publishes a complete take with previews, and is paused once for 2 s.

Expected (recording.md, "a stall postpones all streams"): viewers get the main layers after the pause too. The control
has no pause.
"""

import signal
import time

from harness.case import IS_CONTROL, run_case
from harness.layered_take import check_layered_replay, record_layered_take


def pause_replay(replay):
    if IS_CONTROL:
        return
    time.sleep(5)
    replay.send_signal(signal.SIGSTOP)
    time.sleep(2)
    replay.send_signal(signal.SIGCONT)


run_case(lambda: check_layered_replay(record_layered_take(lambda *_: True), pause_replay))
