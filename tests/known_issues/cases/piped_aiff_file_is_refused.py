"""An AIFF file of 3 s was written to a pipe, so the sizes in its header are 0. It must load. The control's are true."""

from pathlib import Path

from harness.case import IS_CONTROL, run_case
from harness.single_studio import load_piece, start_gateway, start_player, write_bundles, write_tone


def check_duration():
    Path("pieces").mkdir()
    write_tone("pieces/other.wav", 1)
    write_tone("pieces/piped.aiff", 3, *([] if IS_CONTROL else ["-seekable", 0]))
    write_bundles()
    start_gateway()
    start_player("pieces")
    duration_s, text = load_piece("piped.aiff")
    return duration_s == 3, "3 s", text


run_case(check_duration, expected_failure="deterministic")
