"""A browser ranks six streams of 1 Mbps from a studio that is 180 ms away, and whose cameras publish 50 ms after
capture. Its link falls to 3 Mbps. The control ranks only the top two streams.

Expected: the top rank keeps its frames, and the lowest ranks are refused.
"""

from harness.case import IS_CONTROL, run_case
from harness.slow_browser_link import check_top_rank

VIEWER_OPTIONS = {"acceptsPartialFrames": True}
CAMERA_OPTIONS = {"layer_sizes": [8300], "publish_delay_us": 50_000}

run_case(
    lambda: check_top_rank(2 if IS_CONTROL else 6, 3, VIEWER_OPTIONS, delay_ms=180, **CAMERA_OPTIONS),
)
