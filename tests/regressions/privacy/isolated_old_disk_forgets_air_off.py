"""After `air off`, a gateway restarts with a backup of its air state from before, and reaches no peer.

Expected: the site is still off the air. The control keeps the current file.
"""

import shutil

from harness.case import run_case
from harness.old_air_state import check_old_air_state

run_case(lambda: check_old_air_state(shutil.copyfile, shutil.copyfile))
