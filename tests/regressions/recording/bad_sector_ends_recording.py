"""One block of 4 KiB is unreadable, at a fifth of a recording that has a chunk for each of its 10 s.

Expected: `export` uses every intact chunk, which is more than half of the instants. The control has no fault.
"""

from harness.case import run_case
from harness.faulty_disk_take import export_take, make_fault_environment, record_take


def check_file_count():
    record_take()
    _, total_count = export_take("complete")
    _, file_count = export_take("faulty", env=make_fault_environment(good_read_count=0))
    return 2 * file_count > total_count, f"over half of {total_count} files", file_count


run_case(check_file_count)
