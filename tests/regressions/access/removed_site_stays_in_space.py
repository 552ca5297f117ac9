"""A studio leaves: it is revoked and removed from the space file, the bundles are installed, and the gateways restart
in turn.

Expected: the status has no critical problem for it, and a viewer's pose no longer ranks its cameras.
"""

import os
import signal
import time

import viewcast
from harness.bundled_space import copy_gateway_bundle, format_site, start_bundled_gateway, write_bundles
from harness.case import IS_CONTROL, run_case, run_viewcast, start_process, wait_for_precondition
from harness.clients import ViewerLog, make_camera_command, read_status

CAMERA = "[[sites.cameras]]\nindex = 0\nposition = [{}, 1.5, 2.5]\norientation = [0, 0, 0, 1]"
REMAINING_SITES = format_site("nyc", [7400, 7401], 'viewers = ["wall"]') + format_site(
    "lon", [7410, 7411], "stage = [1.5, 0, 0]\n" + CAMERA.format(1.5)
)


def check_removal():
    write_bundles(REMAINING_SITES + ("" if IS_CONTROL else format_site("sao", [7420], CAMERA.format(0))))
    gateways = {name: start_bundled_gateway(name) for name in sorted(os.listdir("bundles/gateways"))}
    credential = "bundles/clients/lon/camera-0/credential.pem"
    start_process(make_camera_command(credential, ["127.0.0.1:7410", "127.0.0.1:7411"], 1000), "camera.log")
    time.sleep(4)
    removed_gateway = gateways.pop("sao-gateway-0", None)
    if removed_gateway:
        run_viewcast("credential", "revoke", "space", "site", "sao")
    write_bundles(REMAINING_SITES)
    for name, process in gateways.items():
        copy_gateway_bundle(name)
        process.send_signal(signal.SIGHUP)
    time.sleep(3)
    if removed_gateway:
        removed_gateway.terminate()
        removed_gateway.wait()
    for name, process in gateways.items():
        process.terminate()
        process.wait()
        start_bundled_gateway(name)
        time.sleep(3)
    time.sleep(30)
    problems = [
        f"{problem['kind']} {problem['site']}: {problem['remedy']}"
        for problem in read_status(8400)["problems"]
        if problem["severity"] == "critical"
    ]
    log = ViewerLog(["127.0.0.1:7400", "127.0.0.1:7401"], "bundles/clients/nyc/viewer-wall/credential.pem")
    log.viewer.set_pose(viewcast.Pose(position=(0, 1.6, 3)), fov_radians=1.6, max_stream_count=1)
    time.sleep(4)
    ranking = wait_for_precondition(lambda: log.ranking, "a ranking")
    return (
        not problems and ranking == ["lon/0"],
        "no critical problem, ranking ['lon/0']",
        f"{problems}, ranking {ranking}",
    )


run_case(check_removal)
