"""Intact files of the formats in docs/music.md load with their lengths. The control's files are plain.

An Opus file starts 4 h into a broadcast, the timestamps of two Ogg files jump as
after a dropout of a live source, and a Vorbis file was cut without encoding.
"""

from harness import single_studio as studio
from harness.case import IS_CONTROL, run_case

JUMP_OPTIONS = ["-af", "asetpts='PTS+gte(T,1.5)*0.3/TB'"]
OPTIONS_BY_NAME = {
    "broadcast.opus": ["-output_ts_offset", 4 * 3600],
    "dropout.opus": JUMP_OPTIONS,
    "dropout.ogg": JUMP_OPTIONS,
}


def check_loads():
    studio.write_file("pieces/.keep", "")
    for name, options in OPTIONS_BY_NAME.items():
        studio.write_tone(f"pieces/{name}", 3, *([] if IS_CONTROL else options))
    studio.write_tone("whole.ogg", 6)
    studio.run_ffmpeg("-ss", 1.6, "-i", "whole.ogg", "-t", 3, *([] if IS_CONTROL else ["-c", "copy"]), "pieces/cut.ogg")
    studio.write_bundles("camera_count = 0")
    studio.start_gateway()
    studio.start_player("pieces")
    results = [studio.load_piece(name) for name in [*OPTIONS_BY_NAME, "cut.ogg"]]
    failures = [text for duration_s, text in results if abs((duration_s or 0) - 3) > 0.15]
    return not failures, "3 s of each piece", failures


run_case(check_loads)
