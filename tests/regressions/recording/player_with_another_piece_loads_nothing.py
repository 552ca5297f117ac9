"""A player with one piece has loaded it (docs/music.md), also if the previous player had another piece.

In the control, both players have the same piece.
"""

from harness import osc_studio as osc
from harness import single_studio as studio
from harness.case import IS_CONTROL, run_case, run_viewcast


def check_play():
    for name in ("duet.wav", "solo.wav"):
        osc.write_piece(name, 20)
    studio.write_bundles("camera_count = 0")
    studio.start_gateway()
    player = studio.start_player("duet.wav")
    run_viewcast("music", "play")
    player.terminate()
    osc.restart_player(player, "duet.wav" if IS_CONTROL else "solo.wav")
    result = run_viewcast("music", "play", check=False)
    return result.returncode == 0, "playing music", result.stdout + result.stderr


run_case(check_play)
