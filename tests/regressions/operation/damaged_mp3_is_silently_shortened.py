"""An MP3 file of 20 s has one sector of 4,096 zero bytes after 6 s. ffmpeg decodes 19.7 s of it.

Expected: the piece has at least 19 s, or `music load` refuses it or warns. The control has no zeroed sector.
"""

from pathlib import Path

from harness.case import IS_CONTROL, run_case
from harness.single_studio import load_piece, start_gateway, start_player, write_bundles, write_tone


def check_duration():
    write_bundles()
    start_gateway()
    Path("pieces").mkdir()
    write_tone("pieces/other.wav", 1)
    write_tone("pieces/duet.mp3", 20, "-b:a", "128k")
    if not IS_CONTROL:
        with open("pieces/duet.mp3", "r+b") as file:
            file.seek(24 * 4096)
            file.write(bytes(4096))
    start_player("pieces")
    duration_s, text = load_piece("duet.mp3")
    has_message = duration_s is None or "warning" in text or "damaged" in text
    return (
        not (not has_message and duration_s < 19),
        "19 s, or a message",
        (f"duration {duration_s} s of 20 s; the answer: {text}"),
    )


run_case(check_duration)
