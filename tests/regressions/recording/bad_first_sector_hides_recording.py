"""The first 4 KiB of a recording are unreadable. It has a chunk for each of its 10 s.

Expected: `export` uses every intact chunk, which is more than half of the instants. The control has no fault.
"""

from harness.case import run_case
from harness.faulty_disk_take import export_take, make_fault_environment, record_take


def check_file_count():
    record_take()
    exit_code, file_count = export_take("faulty", env=make_fault_environment(good_read_count=0) | {"BAD_OFFSET": "0"})
    min_count = export_take("complete")[1] // 2
    return file_count > min_count, f"over {min_count} files", f"{file_count}, and exit code {exit_code}"


run_case(check_file_count)
