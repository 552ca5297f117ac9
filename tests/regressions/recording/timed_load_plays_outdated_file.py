"""A directory is read again at each `load` (docs/music.md), so a timed `load` gets the file as it is at that time.

The piece is still being copied when the `load` is sent, and is whole 2 s before its time. In the control it is whole
from the start.
"""

import time
from pathlib import Path

from harness import osc_studio as osc
from harness import single_studio as studio
from harness.case import IS_CONTROL, run_case, run_viewcast


def check_piece():
    osc.write_piece("pieces/act1.wav", 2)
    osc.write_piece("pieces/act2.wav", 20)
    piece_path = Path("pieces/act2.wav")
    content = piece_path.read_bytes()
    if not IS_CONTROL:
        piece_path.write_bytes(content[: len(content) // 4])
    studio.write_bundles("camera_count = 0")
    studio.start_gateway()
    studio.start_player("pieces")
    run_viewcast("music", "load", "act2", f"--at={time.time() + 5}")
    time.sleep(1.5)
    if not IS_CONTROL:
        piece_path.write_bytes(content)
    time.sleep(4)
    state = osc.read_player_state()
    return "of 0:20.0" in state, "a piece of 20 s", state


run_case(check_piece)
