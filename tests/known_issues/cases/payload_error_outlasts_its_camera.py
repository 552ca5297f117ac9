"""A studio's only camera publishes payloads that the viewer page cannot decode, and is then stopped.

Expected: the page no longer reports the payload error.
"""

import time

from harness.browser import STUDIO_URL, Page, start_studio
from harness.case import IS_CONTROL, run_case, start_process, wait_for_precondition
from harness.clients import make_camera_command
from harness.loopback_space import GATEWAY_ADDRESS, get_credential


def check_notice():
    (camera,) = start_studio(camera_count=1)
    page = Page(f"{STUDIO_URL}/?stage=a")
    page.wait_for_figure()
    if not IS_CONTROL:
        camera.kill()
        camera = start_process(
            make_camera_command(get_credential("a", "camera-0"), [GATEWAY_ADDRESS], 100), "camera.log"
        )
        wait_for_precondition(lambda: "Camera a/0 cannot be shown" in page.read_notice(), "the payload error")
    camera.kill()
    wait_for_precondition(lambda: "cameras off" in page.read_notice(), "a notice of the stopped camera")
    time.sleep(3)
    notice = page.read_notice()
    return "Camera a/0 cannot be shown" not in notice, "no payload error", repr(notice)


run_case(check_notice, expected_failure="intermittent")
