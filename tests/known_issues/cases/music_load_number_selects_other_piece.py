"""A music directory holds 1.wav to 10.wav. The operator loads 10.wav by the number that `music status` lists for it.

Expected (music.md, "Selects a piece by its file's name or its number"): 10.wav is loaded.
The control names the files a1.wav to a10.wav.
"""

import re
import wave
from pathlib import Path

from harness.case import (
    IS_CONTROL,
    VIEWCAST,
    require_condition,
    run_case,
    run_viewcast,
    start_process,
    wait_for_precondition,
)
from harness.loopback_space import get_connection_options, start_single_site


def check_piece_number():
    start_single_site(tracks=["a/music"])
    Path("pieces").mkdir()
    prefix = "a" if IS_CONTROL else ""
    for number in range(1, 11):
        with wave.open(f"pieces/{prefix}{number}.wav", "wb") as file:
            file.setparams((1, 2, 48_000, 0, "NONE", ""))
            file.writeframes(bytes(96_000))
    start_process([VIEWCAST, "music", "serve", "pieces", *get_connection_options("a", "track-music")], "player.log")
    name = f"{prefix}10.wav"
    match = wait_for_precondition(
        lambda: re.search(rf"(\d+)\W+{name}", run_viewcast("music", "status", check=False).stdout), "the list of pieces"
    )
    output = run_viewcast("music", "load", match[1]).stdout
    require_condition(".wav" in output, f"`load` names no piece: {output}")
    return name in output, f"{name} after `load {match[1]}`", output


run_case(check_piece_number, expected_failure="deterministic")
