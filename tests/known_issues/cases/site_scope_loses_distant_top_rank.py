"""Rank 1 is 180 ms away and encodes for 95 ms, so it arrives 25 ms before its deadline. It captures 32 ms after rank 2,
a camera of the viewer's site. Both have the space's rate. In the control, they capture together.

Expected (docs/playout.md): a viewer with sync scope `site` waits for every camera that meets the deadline.
"""

from harness.case import IS_CONTROL, run_case
from harness.phased_cameras import Camera, view_cameras

CAMERAS = {"b/0": Camera(15, 0 if IS_CONTROL else 32, publish_delay_ms=95), "a/0": Camera(15, 0)}

run_case(
    lambda: view_cameras(CAMERAS, delay_ms=180).check_recent_delivery(list(CAMERAS)), expected_failure="intermittent"
)
