"""Only a crash of the player loses a confirmed command (docs/music.md).

SIGTERM follows `play` and `pause` at once, and the player restarts. The control waits 1 s before SIGTERM.
"""

import time

from harness import osc_studio as osc
from harness import single_studio as studio
from harness.case import IS_CONTROL, run_case, run_viewcast


def check_state():
    osc.write_piece("duet.wav", 60)
    studio.write_bundles("camera_count = 0")
    studio.start_gateway()
    player = studio.start_player("duet.wav")
    time.sleep(0.5)
    run_viewcast("music", "play")
    run_viewcast("music", "pause")
    time.sleep(IS_CONTROL)
    player.terminate()
    osc.restart_player(player, "duet.wav")
    state = osc.read_player_state()
    return "paused" in state, "paused music", state


run_case(check_state)
