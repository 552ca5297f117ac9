"""A site's only camera has the index 301. Expected: `plan` accepts that space. The control has the index 3."""

from harness.case import IS_CONTROL, run_case, start_process
from harness.clients import make_camera_command
from harness.planned_space import run_plan, start_thin_space

CAMERA_INDEX = 3 if IS_CONTROL else 301


def check_exit_code():
    space = start_thin_space(camera_count=0)
    credential = space.get_credential("camera", "a", CAMERA_INDEX)
    start_process(make_camera_command(credential, space.get_addresses("a"), 2000), "camera.log")
    space.open_viewer("b", [f"a/{CAMERA_INDEX}"]).require_frames(f"a/{CAMERA_INDEX}")
    result = run_plan(space, check=False)
    return result.returncode == 0, "exit code 0", f"{result.returncode}: {result.stderr}"


run_case(check_exit_code)
