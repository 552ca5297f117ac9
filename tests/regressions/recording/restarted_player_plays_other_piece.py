"""A waiting `play` starts the piece that was loaded, or nothing.

The loaded piece is moved away while the player is down, and one other piece remains. The control moves nothing.
"""

import time
from pathlib import Path

from harness import osc_studio as osc
from harness import single_studio as studio
from harness.case import IS_CONTROL, run_case, run_viewcast


def check_piece():
    osc.write_piece("pieces/duet.wav", 20)
    osc.write_piece("pieces/solo.wav", 20)
    studio.write_bundles("camera_count = 0")
    studio.start_gateway()
    player = studio.start_player("pieces")
    run_viewcast("music", "load", "solo")
    play_time_s = time.time() + 5
    run_viewcast("music", "play", f"--at={play_time_s}")
    time.sleep(1)
    player.terminate()
    if not IS_CONTROL:
        Path("pieces/solo.wav").rename("solo.wav")
    osc.restart_player(player, "pieces")
    time.sleep(max(0, play_time_s + 0.5 - time.time()))
    state = osc.read_player_state()
    return "duet.wav: playing" not in state, "solo.wav or silence", state


run_case(check_piece)
