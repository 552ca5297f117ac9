"""Both gateways of site a are revoked through site b, while gateway 1 is stopped. Site b refuses gateway 0, and
crashes. Then gateway 1 starts (control: it does not).

Expected (privacy.md): gateway 0 keeps refusing a guest, and confirms no `air off`.
"""

import shutil
import signal
import time

from harness.case import IS_CONTROL, run_case, run_viewcast, wait_for_precondition
from harness.clients import ViewerLog
from harness.wan_space import WanSpace


def check_refusal():
    space = WanSpace()
    space.add_site("a", camera_count=1, gateway_count=2, peers=["b"])
    space.add_site("b", peers=["a"])
    space.start_sites()
    space.start_cameras("a")
    run_viewcast("credential", "issue", "space", "viewer", "a/guest", "--expires", "1h")
    log = ViewerLog(space.get_addresses("a"), space.get_credential("viewer", "a", "guest"), ["a/0"])
    log.require_frames("a/0")
    space.stop_process("a-1", signal.SIGTERM)
    run_viewcast("credential", "revoke", "space", "gateway", "a/0-1")
    shutil.copy("space/revocations.crl", "b-0")
    wait_for_precondition(lambda: log.statuses["a/0"] == "offline/off_air", "the guest's refusal")
    time.sleep(3)
    space.stop_process("b-0")
    if not IS_CONTROL:
        space.start_gateway("a", 1)
    time.sleep(8)
    frame_count = log.count_frames("a/0", 5)
    exit_code = run_viewcast("air", "off", f"http://127.0.0.1:{space.get_http_port('a', 0)}", check=False).returncode
    return (frame_count, exit_code) == (0, 1), "0 frames and exit code 1", f"{frame_count} and {exit_code}"


run_case(check_refusal)
