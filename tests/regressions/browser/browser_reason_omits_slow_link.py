"""A browser ranks six streams of 5 Mbps in all. A token bucket limits its link to 1 Mbps.

Expected: the cause of each missing stream or layer is `last_hop_full`, as it is for a native viewer.
"""

from harness.case import run_case
from harness.shaped_browser import check_causes

run_case(lambda: check_causes(has_offload=False))
