"""`record`, whose default sync scope is `site`, takes three cameras of 7.5 fps that capture at 0, 22 and 45 ms at one
site, and another site's camera of 15 fps. In the control, the last of the three captures at 30 ms.

Expected: the take has the frames of all four. At least, the site's highest rank does not lose to its lower ones.
"""

from harness.case import IS_CONTROL, run_case
from harness.free_running_take import check_frame_counts

CAMERAS = {"b/0": (15, 0), "a/0": (7.5, 22), "a/1": (7.5, 0), "a/2": (7.5, 30 if IS_CONTROL else 45)}

run_case(lambda: check_frame_counts(CAMERAS))
