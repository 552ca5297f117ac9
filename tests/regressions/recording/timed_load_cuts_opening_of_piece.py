"""A piece that is scheduled well ahead is heard from its start.

`load` and `play` have the same `--at`. In the control, `load` has no time.
"""

import time
from pathlib import Path

from harness import osc_studio as osc
from harness import single_studio as studio
from harness.case import IS_CONTROL, VIEWCAST, run_case, run_viewcast, start_process


def check_piece():
    osc.write_piece("pieces/act1.wav", 2)
    osc.write_piece("pieces/act2.wav", 300, samples_per_second=44_100)
    studio.write_bundles("camera_count = 0")
    studio.start_gateway()
    studio.start_player("pieces")
    if IS_CONTROL:
        run_viewcast("music", "load", "act2")
    options = [*studio.get_connection_options("viewer-lobby"), "--track=*/music", "--output=heard", "--duration-s=7"]
    receiver = start_process([VIEWCAST, "audio", "receive", *options], "receiver.log")
    time_option = f"--at={time.time() + 4}"
    if not IS_CONTROL:
        run_viewcast("music", "load", "act2", time_option)
    run_viewcast("music", "play", time_option)
    receiver.wait()
    duration_s = osc.measure_tone_duration(Path("heard").read_bytes())
    return (
        duration_s > osc.OPENING_DURATION_S - 0.05,
        f"the piece's opening tone of {osc.OPENING_DURATION_S} s",
        f"{duration_s} s; {osc.read_player_state()}",
    )


run_case(check_piece)
