"""A browser's link falls from over 5 Mbps to 1 Mbps, at a token bucket that passes TCP's offloaded packets whole.

Expected: 3 s later, the browser has frames again, and the cause of what it lacks is `last_hop_full`.
"""

from harness.case import run_case
from harness.shaped_browser import check_causes

run_case(lambda: check_causes(has_offload=True), expected_failure="intermittent")
