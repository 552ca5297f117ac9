"""`record`, whose default sync scope is `site`, takes one camera of 10 fps from each of three sites. The control adds a
fourth site, whose camera has the space's 15 fps.

Expected: the take has the frames of all, since they meet the deadline.
"""

from harness.case import IS_CONTROL, run_case
from harness.free_running_take import check_frame_counts

CAMERAS = {"a/0": (10, 5), "b/0": (10, 15), "c/0": (10, 25)} | ({"d/0": (15, 15)} if IS_CONTROL else {})

run_case(lambda: check_frame_counts(CAMERAS))
