"""One sector of a recording reads as zeros, as in a copy from a failing disk. It starts at byte 11 of a chunk.

Expected: `export` writes every instant, or exits with 1. The control has no fault.
"""

import struct
from pathlib import Path

from harness.case import IS_CONTROL, run_case
from harness.faulty_disk_take import export_take, record_take

MAGIC_SIZE, RECORD_HEADER_SIZE, CHUNK_OPCODE, SECTOR_SIZE = 8, 9, 6, 512


def list_chunk_offsets(content):
    offsets, offset = [], MAGIC_SIZE
    while offset < len(content) - MAGIC_SIZE:
        opcode, size = struct.unpack_from("<BQ", content, offset)
        if opcode == CHUNK_OPCODE and size > 2 * SECTOR_SIZE:
            offsets.append(offset)
        offset += RECORD_HEADER_SIZE + size
    return offsets


def check_exit_code():
    record_take()
    _, total_count = export_take("complete")
    if not IS_CONTROL:
        offsets = list_chunk_offsets(Path("take.mcap").read_bytes())
        with open("take.mcap", "r+b") as file:
            file.seek(offsets[len(offsets) // 2] + 11)
            file.write(bytes(SECTOR_SIZE))
    exit_code, file_count = export_take("faulty")
    is_correct = exit_code == 1 or file_count == total_count
    return is_correct, f"{total_count} files or exit code 1", f"{file_count} files and exit code {exit_code}"


run_case(check_exit_code)
