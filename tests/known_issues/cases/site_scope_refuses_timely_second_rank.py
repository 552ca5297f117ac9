"""With sync scope `site`, rank 1 arrives after 220 of 300 ms. Rank 2, of a third site, captures 31 ms later and arrives
after 270 ms. In the control, it captures 3 ms later.

Expected (docs/playout.md): the viewer waits for every camera that meets the deadline.
"""

from harness.case import IS_CONTROL, run_case
from harness.phased_cameras import Camera, view_cameras

CAMERAS = {
    "b/0": Camera(15, 60 if IS_CONTROL else 32, publish_delay_ms=40),
    "c/0": Camera(15, 63, publish_delay_ms=90),
    "a/0": Camera(15, 60),
}

run_case(
    lambda: view_cameras(CAMERAS, delay_ms=180).check_recent_delivery(list(CAMERAS)), expected_failure="intermittent"
)
