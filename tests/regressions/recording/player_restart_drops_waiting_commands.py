"""A restarted player has its waiting commands (docs/music.md).

Commands wait to load and play act2. The loaded piece, act1, is renamed, and the player restarts. The control keeps
the name.
"""

import time
from pathlib import Path

from harness import osc_studio as osc
from harness import single_studio as studio
from harness.case import IS_CONTROL, run_case, run_viewcast


def check_commands():
    for name in ("act1", "act2"):
        osc.write_piece(f"pieces/{name}.wav", 2)
    studio.write_bundles("camera_count = 0")
    studio.start_gateway()
    player = studio.start_player("pieces")
    run_viewcast("music", "load", "act1")
    run_viewcast("music", "load", "act2", f"--at={time.time() + 600}")
    run_viewcast("music", "play", f"--at={time.time() + 660}")
    time.sleep(1.5)
    if not IS_CONTROL:
        Path("pieces/act1.wav").rename("pieces/act1-old.wav")
    player.kill()
    osc.restart_player(player, "pieces")
    state = osc.read_player_state()
    return "scheduled commands: 2" in state, "2 scheduled commands", state


run_case(check_commands)
