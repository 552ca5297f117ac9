"""`replay` runs 160 ms from its gateway, and the deadline is 300 ms.

Expected: a viewer at that gateway gets frames, or `replay` fails. In the control, it runs 80 ms from the gateway.
"""

from harness.case import IS_CONTROL, run_case, run_viewcast
from harness.inter_coded_take import start_recorder, start_two_sites


def check_exit_code():
    space = start_two_sites()
    space.set_link("b", None, delay_ms=80 if IS_CONTROL else 160)
    space.start_cameras("b")
    start_recorder(space, ["b/0"], 5).wait()
    space.stop_process("b-cameras")
    viewer = space.open_viewer("b", ["b/0"])
    options = ["--gateway", f"b={space.get_addresses('b', 2)[0]}", "--credentials", "space/credentials"]
    exit_code = run_viewcast("replay", "take.mcap", *options, check=False).returncode
    frame_count = len(viewer.frames["b/0"])
    return frame_count >= 30 or exit_code != 0, "30 frames, or a failure", f"{frame_count}, and exit code {exit_code}"


run_case(check_exit_code)
