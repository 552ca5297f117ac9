"""`record`, whose default sync scope is `site`, takes two cameras of 7.5 fps that capture 50 ms apart at one site, and
another site's camera of 15 fps that captures between them. In the control, that camera captures with the first one.

Expected: the take has the frames of all three, as with 0.3.0.
"""

from harness.case import IS_CONTROL, run_case
from harness.free_running_take import check_frame_counts

CAMERAS = {"b/0": (15, 0 if IS_CONTROL else 25), "a/0": (7.5, 0), "a/1": (7.5, 50)}

run_case(lambda: check_frame_counts(CAMERAS))
