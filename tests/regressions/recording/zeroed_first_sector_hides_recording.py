"""The first 4 KiB of a recording are zeros, as ddrescue leaves a bad sector. It has a chunk for each of its 10 s.

Expected: `export` uses every intact chunk, which is more than half of the instants, and exits with 1. The control has
no damage.
"""

from pathlib import Path

from harness.case import IS_CONTROL, run_case
from harness.faulty_disk_take import export_take, record_take


def check_file_count():
    record_take()
    min_count = export_take("complete")[1] // 2
    with Path("take.mcap").open("r+b") as file:
        file.write(bytes(0 if IS_CONTROL else 4096))
    exit_code, file_count = export_take("damaged")
    expected_code = 0 if IS_CONTROL else 1
    is_correct = file_count > min_count and exit_code == expected_code
    return is_correct, f"over {min_count} files, and exit code {expected_code}", f"{file_count}, and {exit_code}"


run_case(check_file_count)
