"""With sync scope `site`, rank 1 arrives after 270 of 300 ms. Rank 2, of a third site, captures 32 ms later and arrives
after 285 ms. In the control, they capture together.

Expected: the lower rank costs the top rank no frames.
"""

from harness.case import IS_CONTROL, run_case
from harness.phased_cameras import Camera, view_cameras

CAMERAS = {
    "b/0": Camera(15, 0, publish_delay_ms=90),
    "c/0": Camera(15, 0 if IS_CONTROL else 32, publish_delay_ms=105),
    "a/0": Camera(15, 0),
}

run_case(lambda: view_cameras(CAMERAS, delay_ms=180).check_recent_delivery(["b/0"]), expected_failure="intermittent")
