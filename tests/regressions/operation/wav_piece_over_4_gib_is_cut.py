"""A WAV piece of 100 minutes at 192 kHz must load whole, or be refused.

Its header has the size 0xFFFFFFFF, which ffmpeg writes past 4 GiB and to a pipe. The control uses 90 minutes (3.9 GiB).
"""

import os
import struct

from harness.case import IS_CONTROL, require_condition, run_case
from harness.single_studio import load_piece, start_gateway, start_player, write_bundles

DURATION_MINUTES = 90 if IS_CONTROL else 100


def check_duration():
    os.mkdir("music")
    for name, duration_s in (("short", 1), ("long", 60 * DURATION_MINUTES)):
        with open(f"music/{name}.wav", "wb") as file:
            fields = (b"RIFF", 2**32 - 1, b"WAVEfmt ", 16, 1, 2, 192000, 768000, 4, 16, b"data", 2**32 - 1)
            file.write(struct.pack("<4sI8sIHHIIHH4sI", *fields))
            file.truncate(44 + duration_s * 768000)
    write_bundles()
    start_gateway()
    start_player("music")
    require_condition(load_piece("short")[0], "the short piece was refused")
    duration_s, text = load_piece("long")
    if duration_s is None:
        return (not IS_CONTROL, "the whole piece, or a refusal", (text))
    return (
        abs(duration_s - 60 * DURATION_MINUTES) <= 1,
        "the whole piece, or a refusal",
        (f"{duration_s:.0f} of {60 * DURATION_MINUTES} s were loaded, with exit code 0"),
    )


run_case(check_duration)
