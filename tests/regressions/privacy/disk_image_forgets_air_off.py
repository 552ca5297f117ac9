"""After `air off`, the only gateway of a site without peers starts from an image of its disk from before. A hard link
stands for the image, since both keep the file's birth time.

Expected: the site is still off the air. The control keeps the current file.
"""

import os

from harness.case import run_case
from harness.old_air_state import check_old_air_state

run_case(lambda: check_old_air_state(os.link, os.replace))
