"""A restarted player continues where the music would be (docs/music.md).

It is down at the times of `load`, `play` and, 0.5 s later, `pause`. In the control, `load` has no time.
"""

import time

from harness import osc_studio as osc
from harness import single_studio as studio
from harness.case import IS_CONTROL, run_case, run_viewcast, wait_for_precondition


def check_position():
    for name in ("act1", "act2"):
        osc.write_piece(f"pieces/{name}.wav", 60)
    studio.write_bundles("camera_count = 0", deadline_ms=300)
    studio.start_gateway()
    player = studio.start_player("pieces")
    load_time_s = time.time() + 3
    run_viewcast("music", "load", "act2", *([] if IS_CONTROL else [f"--at={load_time_s}"]))
    run_viewcast("music", "play", f"--at={load_time_s + 0.5}")
    run_viewcast("music", "pause", f"--at={load_time_s + 1}")
    time.sleep(1)
    player.kill()
    time.sleep(max(0, load_time_s + 2 - time.time()))
    osc.restart_player(player, "pieces")
    wait_for_precondition(lambda: osc.read_player_state().startswith("act2.wav"), "the piece")
    state = osc.read_player_state()
    return "paused at 0:00.5" in state, "paused at 0:00.5", state


run_case(check_position)
