"""The space file lists two cameras and two edges. Camera 1 never starts, and edge 1 is killed during a show.

Expected: one warning for each. In the control everything runs, and there is no problem.
"""

import time

from harness.case import IS_CONTROL, VIEWCAST, run_case, start_process, wait_for_precondition, wait_until
from harness.clients import ViewerLog, make_camera_command, read_status
from harness.single_studio import GATEWAY_ADDRESS, get_credential, start_gateway, write_bundles

EDGE_ADDRESSES = ["127.0.0.1:7500", "127.0.0.1:7501"]


def list_problems():
    problems = read_status(7480)["problems"]
    return sorted((entry["kind"], entry["subject"]) for entry in problems if entry["kind"] != "gateway_overloaded")


def check_problems():
    write_bundles(
        "camera_count = 2",
        '[audience]\norigins = ["studio"]\npublic = true\n'
        f'[[edge_sites]]\nname = "eu"\nedges = {EDGE_ADDRESSES}\nuplink_mbps = 1000\nviewers = ["fan"]\n',
    )
    start_gateway()
    for index in range(2 if IS_CONTROL else 1):
        command = make_camera_command(get_credential(f"camera-{index}"), [GATEWAY_ADDRESS], 1000)
        start_process(command, f"camera-{index}.log")
    start_process([VIEWCAST, "edge", "bundles/edges/eu-edge-0/edge.toml"], "edge-0.log")
    edge = start_process([VIEWCAST, "edge", "bundles/edges/eu-edge-1/edge.toml"], "edge-1.log")
    ViewerLog(EDGE_ADDRESSES, "bundles/clients/eu/viewer-fan/credential.pem", ["studio/0"]).require_frames("studio/0")
    wait_for_precondition(lambda: len(read_status(7480)["gateways"][0]["edges"]) == 2, "both edges")
    if not IS_CONTROL:
        edge.kill()
    time.sleep(5)
    expected = [] if IS_CONTROL else [("camera_offline", "camera 1"), ("edge_down", "edge eu/1")]
    return bool(wait_until(lambda: list_problems() == expected, 10)), str(expected), str(list_problems())


run_case(check_problems)
