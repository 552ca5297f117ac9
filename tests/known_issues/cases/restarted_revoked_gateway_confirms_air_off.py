"""Site a's only gateway has no `[[peers]]`, so only site b dials. It is revoked through b (control: it is not). Then b
stops, and a's gateway restarts.

Expected: `air off` at the revoked gateway fails, because its replacement would never hear of it.
"""

import shutil
import signal
import time

from harness.case import IS_CONTROL, run_case, run_viewcast
from harness.wan_space import WanSpace


def check_confirmation():
    space = WanSpace()
    space.add_site("a", camera_count=1)
    space.add_site("b", peers=["a"], is_public=False)
    space.start_sites()
    space.start_cameras("a")
    space.open_viewer("b", ["a/0"]).require_frames("a/0")
    if not IS_CONTROL:
        run_viewcast("credential", "revoke", "space", "gateway", "a/0")
        shutil.copy("space/revocations.crl", "b-0")
    time.sleep(5)
    space.stop_process("b-0")
    exit_codes = []
    for is_restart in False, True:
        if is_restart:
            space.stop_process("a-0", signal.SIGKILL)
            space.start_gateway("a", 0)
            time.sleep(3)
        url = f"http://127.0.0.1:{space.get_http_port('a', 0)}"
        exit_codes.append(run_viewcast("air", "off", url, check=False).returncode)
    expected_codes = [0, 0] if IS_CONTROL else [1, 1]
    return exit_codes == expected_codes, f"exit codes {expected_codes}", exit_codes


run_case(check_confirmation)
