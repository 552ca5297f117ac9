"""Two studios play music. Site a dials b, which lists no peers, and has been cut off from it since the start of both.
Site b records `--track '*/music'`. Its file names both sites, as a bundle does.

Expected: `record` has the music of a, or exits with 1.
"""

from harness.case import IS_CONTROL, run_case
from harness.wildcard_take import check_wildcard_take

SPACE_TABLE = '[space]\nsites = ["a", "b"]'

run_case(lambda: check_wildcard_take(recorder_peers=["a"] if IS_CONTROL else [], tables=SPACE_TABLE))
