"""A site's only gateway loses its path to the other site, and is then revoked there (control: the path works).

Expected: `air off` at the revoked gateway fails, because its replacement would never hear of it.
"""

import shutil
import time

from harness.case import IS_CONTROL, run_case, run_viewcast
from harness.wan_space import WanSpace


def check_confirmation():
    space = WanSpace()
    space.add_mesh("ab")
    space.start_sites()
    time.sleep(3)
    if not IS_CONTROL:
        paths = [("10.1.1.1", "10.2.2.0/24"), ("10.2.1.1", "10.1.2.0/24")]
        space.set_blocked_paths(paths + [path[::-1] for path in paths])
    run_viewcast("credential", "revoke", "space", "gateway", "a/0")
    shutil.copy("space/revocations.crl", "b-0")
    time.sleep(4)
    result = run_viewcast("air", "off", f"http://127.0.0.1:{space.get_http_port('a', 0)}", check=False)
    return result.returncode == 1, "exit code 1", result.returncode


run_case(check_confirmation)
