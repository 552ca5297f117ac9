"""Files in the documented formats, as ordinary ffmpeg commands and an interrupted recorder leave them.

Expected: each loads with the duration that ffmpeg decodes. The control re-encodes each file's audio to the same format.
"""

import struct
import subprocess
from pathlib import Path

from harness.case import IS_CONTROL, run_case
from harness.single_studio import (
    load_piece,
    run_ffmpeg,
    start_gateway,
    start_player,
    write_bundles,
    write_file,
    write_tone,
)


def write_pieces():
    for name in ("source.mp3", "source.flac", "source.wav"):
        write_tone(name, 20)
    for name in ("source.opus", "source-48k.mp3"):
        write_tone(name, 20, sample_rate=48000)
    run_ffmpeg("-f", "lavfi", "-i", "color=red:s=64x64", "-frames:v", 1, "cover.jpg")
    run_ffmpeg("-i", "source.mp3", "-i", "cover.jpg", "-map", 0, "-map", 1, "-c", "copy", "with-cover.mp3")
    run_ffmpeg("-i", "with-cover.mp3", "pieces/converted-with-cover.ogg")
    run_ffmpeg("-ss", 7.3, "-i", "source.opus", "-c", "copy", "pieces/cut.opus")
    run_ffmpeg("-i", "source.flac", "-t", 8, "-c", "copy", "pieces/cut.flac")
    write_file("pieces/joined-rates.mp3", Path("source.mp3").read_bytes() + Path("source-48k.mp3").read_bytes())
    data = bytearray(Path("source.wav").read_bytes())
    offset = data.index(b"data")
    struct.pack_into("<I", data, 4, offset)
    struct.pack_into("<I", data, offset + 4, 0)
    write_file("pieces/header-not-updated.wav", bytes(data))


def measure_duration(path):
    command = ["ffmpeg", "-nostdin", "-i", path, "-vn", "-ac", "1", "-ar", "8000", "-f", "s16le", "-"]
    return len(subprocess.run(command, capture_output=True, check=True).stdout) / 16000


def check_loads():
    write_bundles()
    start_gateway()
    Path("pieces").mkdir()
    write_pieces()
    paths = sorted(Path("pieces").iterdir())
    for path in paths if IS_CONTROL else []:
        run_ffmpeg("-i", path, "-vn", f"plain{path.suffix}")
        Path(f"plain{path.suffix}").replace(path)
    start_player("pieces")
    failure_count = 0
    for path in paths:
        duration_s, text = load_piece(path.name)
        expected_duration_s = measure_duration(path)
        print(f"{path.name}: expected {expected_duration_s:.1f} s; {text}")
        failure_count += duration_s is None or abs(duration_s - expected_duration_s) > 0.3
    return (
        failure_count <= 0,
        "every file to load whole",
        (f"{failure_count} of {len(paths)} playable files are refused or have a wrong duration"),
    )


run_case(check_loads)
