"""The disk of a recording fails while `export` writes the point clouds, after it has read the file once.

Expected: all point clouds, or an exit code other than 0. The control has no fault.
"""

from harness.case import run_case
from harness.faulty_disk_take import export_take, make_fault_environment, record_take


def check_exit_code():
    record_take()
    _, expected_count = export_take("complete")
    exit_code, file_count = export_take("faulty", env=make_fault_environment(good_read_count=1))
    is_correct = (exit_code == 0) == (file_count == expected_count)
    return is_correct, f"exit code 0 only with {expected_count} files", f"{exit_code}, with {file_count}"


run_case(check_exit_code)
