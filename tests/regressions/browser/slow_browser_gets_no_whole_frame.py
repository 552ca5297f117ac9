"""A browser with the package's default options, which require all layers, ranks six streams of three layers and
1.5 Mbps each. Its link falls to 2.5 Mbps. The control ranks only the top stream.

Expected: the top rank keeps its frames, and the lowest ranks are refused.
"""

from harness.case import IS_CONTROL, run_case
from harness.slow_browser_link import check_top_rank

run_case(
    lambda: check_top_rank(1 if IS_CONTROL else 6, 2.5, {}, delay_ms=20, layer_sizes=[1000, 3000, 8500]),
)
