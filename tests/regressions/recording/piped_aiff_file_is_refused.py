"""AIFF files of 3 s were written to a pipe, so the sizes in their headers are 0, or placeholders of almost 2 GiB.

Each must load. The control's sizes are true.
"""

import struct
from pathlib import Path

from harness.case import IS_CONTROL, run_case
from harness.single_studio import load_piece, start_gateway, start_player, write_bundles, write_tone

PLACEHOLDER_SIZE = 0x7F00_0000


def write_placeholder_file(source_path, path):
    content = bytearray(Path(source_path).read_bytes())
    sound_offset = content.index(b"SSND")
    if not IS_CONTROL:
        struct.pack_into(">I", content, 4, PLACEHOLDER_SIZE + sound_offset + 8)
        struct.pack_into(">I", content, content.index(b"COMM") + 10, PLACEHOLDER_SIZE // 4)
        struct.pack_into(">I", content, sound_offset + 4, PLACEHOLDER_SIZE + 8)
    Path(path).write_bytes(content)


def check_duration():
    Path("pieces").mkdir()
    options = [] if IS_CONTROL else ["-seekable", 0]
    write_tone("pieces/piped.aiff", 3, *options)
    write_tone("pieces/floats.aiff", 3, *options, "-c", "pcm_f32be", "-metadata", "title=odd")
    write_placeholder_file("pieces/piped.aiff", "pieces/placeholder.aiff")
    write_bundles()
    start_gateway()
    start_player("pieces")
    results = [load_piece(path.name) for path in Path("pieces").iterdir()]
    return all(duration_s == 3 for duration_s, _ in results), "3 s each", str([text for _, text in results])


run_case(check_duration)
