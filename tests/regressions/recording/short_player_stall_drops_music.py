"""The music is silent only where it is cut off for longer than the deadline (docs/music.md).

The deadline is 1.8 s, and the player stalls for 0.7 s during the piece's tone. In the control it stalls for 0.2 s.
"""

import signal
import time
from pathlib import Path

from harness import osc_studio as osc
from harness import single_studio as studio
from harness.case import IS_CONTROL, VIEWCAST, run_case, run_viewcast, start_process


def check_music():
    osc.write_piece("duet.wav", 30)
    studio.write_bundles("camera_count = 0", deadline_ms=1800)
    studio.start_gateway()
    player = studio.start_player("duet.wav")
    options = [*studio.get_connection_options("viewer-lobby"), "--track=*/music", "--output=heard", "--duration-s=8"]
    receiver = start_process([VIEWCAST, "audio", "receive", *options], "receiver.log")
    studio.wait_for_log("receiver", "studio/music")
    time.sleep(1)
    run_viewcast("music", "play")
    player.send_signal(signal.SIGSTOP)
    time.sleep(0.2 if IS_CONTROL else 0.7)
    player.send_signal(signal.SIGCONT)
    receiver.wait()
    duration_s = osc.measure_tone_duration(Path("heard").read_bytes())
    return (
        duration_s > osc.OPENING_DURATION_S - 0.05,
        f"the piece's opening tone of {osc.OPENING_DURATION_S} s",
        f"{duration_s} s; {studio.read_log('player').count('exceeds its')} warnings of the track's rate",
    )


run_case(check_music)
