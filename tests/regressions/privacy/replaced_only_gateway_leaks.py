"""A site's only gateway loses its path to the other site, and is replaced at a new address while it still runs. A
camera and an outside viewer know only the old address.

Expected: after a confirmed `air off`, an outside viewer gets no frame.
"""

import time
from pathlib import Path

from harness.case import IS_CONTROL, VIEWCAST, run_case, run_viewcast, start_process
from harness.clients import make_camera_command
from harness.wan_space import WanSpace


def check_leak():
    space = WanSpace()
    space.add_mesh("ab")
    space.set_link("a", None, 20)
    space.start_sites()
    command = make_camera_command(space.get_credential("camera", "a", 0), space.get_addresses("a")[:1], 2000)
    start_process(command, "camera.log")
    log = space.open_viewer("a", ["a/0"], gateways=space.get_addresses("a", 2)[:1])
    log.require_frames("a/0", 45)
    paths = [("10.1.1.1", "10.2.2.0/24"), ("10.2.1.1", "10.1.2.0/24")]
    space.set_blocked_paths(paths + [path[::-1] for path in paths])
    if IS_CONTROL:
        space.stop_process("a-0")
    Path("a-2").mkdir()
    text = Path("a-0.toml").read_text()
    Path("a-2.toml").write_text(text.replace(".1.1:", ".1.3:").replace('"a-0', '"a-2').replace(":8010", ":8012"))
    start_process([VIEWCAST, "gateway", "a-2.toml"], "a-2.log")
    time.sleep(8)
    result = run_viewcast("air", "off", "http://127.0.0.1:8012", check=False)
    time.sleep(6)
    frame_count = log.count_frames("a/0", 5)
    is_correct = frame_count == 0 if result.returncode == 0 else "by camera-0" in result.stderr
    return is_correct, "a failure that names the camera, or no frame", f"{result.returncode} and {frame_count} frames"


run_case(check_leak)
