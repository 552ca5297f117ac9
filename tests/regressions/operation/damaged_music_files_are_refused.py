"""Pieces of 20 s in four formats have a sector of random bytes, and two MP3 files with covers are joined.

Expected: each damaged piece is refused, since the hole would shift the rest against the beat. The tags between the
joined files are no damage. The control has no damaged sectors, and every piece loads whole.
"""

import random
from pathlib import Path

from harness.case import IS_CONTROL, run_case
from harness.single_studio import load_piece, run_ffmpeg, start_gateway, start_player, write_bundles, write_tone

NAMES = ("a.mp3", "b.flac", "c.ogg", "d.opus")


def check_pieces():
    Path("pieces").mkdir()
    for name in NAMES:
        path = Path("pieces", name)
        write_tone(path, 20, sample_rate=48000)
        if not IS_CONTROL:
            with path.open("r+b") as file:
                file.seek(path.stat().st_size // 2)
                file.write(random.Random(1).randbytes(4096))
    write_tone("source.mp3", 10)
    run_ffmpeg("-f", "lavfi", "-i", "nullsrc=s=400x400,geq=random(1)*255:128:128", "-frames:v", 1, "cover.jpg")
    run_ffmpeg("-i", "source.mp3", "-i", "cover.jpg", "-map", 0, "-map", 1, "-c", "copy", "cover.mp3")
    Path("pieces/0-joined.mp3").write_bytes(2 * Path("cover.mp3").read_bytes())
    write_bundles()
    start_gateway()
    start_player("pieces")
    errors = []
    for name in ("0-joined.mp3", *NAMES):
        duration_s, text = load_piece(name)
        is_whole = duration_s is not None and abs(duration_s - 20) < 0.15
        if not (is_whole if IS_CONTROL or name not in NAMES else "it is damaged at" in text):
            errors.append(text)
    return not errors, "each piece to load whole, or to be refused as damaged", str(errors)


run_case(check_pieces)
