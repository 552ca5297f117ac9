"""An intact MP3 file of 20 s is followed by 2 MB of data, as by a tag with a picture. It must load whole.

The control has no such data.
"""

import random
from pathlib import Path

from harness.case import IS_CONTROL, run_case
from harness.single_studio import load_piece, start_gateway, start_player, write_bundles, write_tone


def check_duration():
    Path("pieces").mkdir()
    for name, duration_s in (("other.wav", 1), ("duet.mp3", 20)):
        write_tone(f"pieces/{name}", duration_s)
    with open("pieces/duet.mp3", "ab") as file:
        file.write(random.Random(1).randbytes(0 if IS_CONTROL else 2_000_000))
    write_bundles()
    start_gateway()
    start_player("pieces")
    duration_s, text = load_piece("duet.mp3")
    return duration_s is not None and abs(duration_s - 20) < 1, "20 s", text


run_case(check_duration)
