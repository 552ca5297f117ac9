"""Two studios play music. Site b has been cut off from a since its start, and records `--track '*/music'`.

Expected: `record` has the music of a, or exits with 1.
"""

from harness.case import IS_CONTROL, run_case
from harness.wildcard_take import check_wildcard_take

run_case(lambda: check_wildcard_take(recorder_peers=["a"], is_cut_off=not IS_CONTROL))
