"""A site's only gateway is cut off and replaced at a new address while it still runs. The camera moves to the
replacement. Two tracks and an outside subscriber know only the old address, and one track starts after the cut.

Expected: `air off` names the first track, and the subscriber gets no message of the second.
"""

import time
from pathlib import Path

from harness.case import IS_CONTROL, VIEWCAST, run_case, run_viewcast, start_process, wait_for_precondition
from harness.clients import make_camera_command
from harness.wan_space import WanSpace


def check_leak():
    space = WanSpace()
    space.add_mesh("ab")
    space.set_link("a", None, 20)
    space.start_sites()
    space.start_track("a", "early")
    log = space.open_subscriber("a", ["a/*"], gateways=space.get_addresses("a", 2))
    wait_for_precondition(lambda: len(log.messages["a/early"]) > 100, "100 messages", 30)
    if IS_CONTROL:
        space.start_track("a", "late")
        time.sleep(3)
    paths = [("10.1.1.1", "10.2.2.0/24"), ("10.2.1.1", "10.1.2.0/24")]
    space.set_blocked_paths(paths + [path[::-1] for path in paths])
    if not IS_CONTROL:
        space.start_track("a", "late")
    Path("a-2").mkdir()
    text = Path("a-0.toml").read_text()
    Path("a-2.toml").write_text(text.replace(".1.1:", ".1.3:").replace('"a-0', '"a-2').replace(":8010", ":8012"))
    start_process([VIEWCAST, "gateway", "a-2.toml"], "a-2.log")
    start_process(make_camera_command(space.get_credential("camera", "a", 0), ["10.1.1.3:7400"], 2000), "camera.log")
    time.sleep(8)
    result = run_viewcast("air", "off", "http://127.0.0.1:8012", check=False)
    command_time = time.monotonic()
    time.sleep(3)
    sent_names = [
        name for name in ("early", "late") if any(item[0] > command_time for item in log.messages[f"a/{name}"])
    ]
    named_sources = [name for name in ("early", "late") if f"track-{name}" in result.stderr]
    is_correct = result.returncode == 3 and sent_names == named_sources
    actual = f"exit code {result.returncode}, {named_sources} named and {sent_names} sent"
    return is_correct, "exit code 3, and the name of each track that is still sent", actual


run_case(check_leak)
