"""The site "c" has intra-coded cameras of 15 and 30 fps on one sync master. Two other sites' cameras of 15 fps capture
33 ms earlier, and the ticks follow those. In the control, both cameras of "c" have 15 fps.

Expected (docs/rigs.md): sync scope `site` delivers both, since one exposes with every frame of the other.
"""

from harness.case import IS_CONTROL, run_case
from harness.phased_cameras import Camera, view_cameras

CAMERAS = {
    "c/0": Camera(15, 33),
    "c/1": Camera(15 if IS_CONTROL else 30, 33),
    "a/0": Camera(15, 0),
    "b/0": Camera(15, 0),
}

run_case(lambda: view_cameras(CAMERAS).check_recent_delivery(list(CAMERAS)), expected_failure="intermittent")
