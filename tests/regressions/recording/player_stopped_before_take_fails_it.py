"""A take is complete although it has the last music of a player that was stopped just before it.

The music is sent 2 s ahead, so it still plays in the take. In the control, the player keeps running.
"""

import time

from harness import osc_studio as osc
from harness import single_studio as studio
from harness.case import IS_CONTROL, run_case


def check_take():
    osc.write_piece("duet.wav", 30)
    studio.write_bundles("camera_count = 0", deadline_ms=1800)
    studio.start_gateway()
    player = studio.start_player("duet.wav")
    osc.start_recorder()
    if not IS_CONTROL:
        player.terminate()
        player.wait()
    osc.run_take_command("start")
    time.sleep(2)
    stop = osc.run_take_command("stop")
    return stop.returncode == 0, "a complete take", stop.stdout


run_case(check_take)
