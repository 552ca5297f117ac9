"""A gateway loses its paths to its sibling and the other site, and is replaced at a new address while it still runs.
After an `air off`, its process crashes and restarts. A camera and a guest know only the old address.

Expected: the guest still gets no frame. The control omits the restart.
"""

import time
from pathlib import Path

from harness.case import IS_CONTROL, VIEWCAST, run_case, run_viewcast, start_process
from harness.clients import ViewerLog, make_camera_command
from harness.wan_space import WanSpace


def check_leak():
    space = WanSpace()
    space.add_mesh("ab", gateway_count=2)
    space.start_sites()
    addresses = space.get_addresses("a")[:1]
    start_process(make_camera_command(space.get_credential("camera", "a", 0), addresses, 2000), "camera.log")
    run_viewcast("credential", "issue", "space", "viewer", "a/guest", "--expires", "1h")
    log = ViewerLog(addresses, space.get_credential("viewer", "a", "guest"), ["a/0"])
    log.require_frames("a/0", 45)
    paths = [("10.1.1.1", prefix) for prefix in ("10.1.1.2", "10.1.1.3", "10.2.2.0/24")] + [("10.2.1.1", "10.1.2.0/24")]
    space.set_blocked_paths(paths + [path[::-1] for path in paths])
    Path("a-2").mkdir()
    text = Path("a-0.toml").read_text()
    Path("a-2.toml").write_text(text.replace(".1.1:", ".1.3:").replace('"a-0', '"a-2').replace(":8010", ":8012"))
    start_process([VIEWCAST, "gateway", "a-2.toml"], "a-2.log")
    time.sleep(12)
    run_viewcast("air", "off", "http://127.0.0.1:8011", "--absent", "all")
    if not IS_CONTROL:
        space.stop_process("a-0")
        space.start_gateway("a", 0)
    time.sleep(20)
    frame_count = log.count_frames("a/0", 5)
    return frame_count == 0, "no frame", frame_count


run_case(check_leak)
