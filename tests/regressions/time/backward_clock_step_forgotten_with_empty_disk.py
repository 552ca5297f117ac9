"""The wall clock of a site's only gateway steps back by 60 ms, and the gateway restarts with an empty state directory.

Expected: the space clock is within its stated error.
"""

from harness.case import run_case
from harness.clock_fault_space import check_step_with_empty_disk

run_case(lambda: check_step_with_empty_disk(wall_offset_ms=-60))
