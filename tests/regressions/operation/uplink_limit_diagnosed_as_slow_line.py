"""A studio with an ample line has uplink_limit_mbps = 2, so streams are refused. The operator reads the status and runs
`plan`.

Expected: both name the limit, or at least neither recommends a faster line, which would gain nothing.
"""

import json
import time

from harness.bundled_space import format_site, start_bundled_gateway, write_bundles
from harness.case import IS_CONTROL, run_case, run_viewcast, start_process
from harness.clients import ViewerLog, make_camera_command, read_status


def check_diagnosis():
    write_bundles(
        format_site("nyc", [7400], "camera_count = 4\n" + ("" if IS_CONTROL else "uplink_limit_mbps = 2"))
        + format_site("lon", [7410], 'viewers = ["wall"]')
    )
    for name in ("nyc-gateway-0", "lon-gateway-0"):
        start_bundled_gateway(name)
    for index in range(4):
        credential = f"bundles/clients/nyc/camera-{index}/credential.pem"
        start_process(make_camera_command(credential, ["127.0.0.1:7400"], 6000), "camera.log")
    streams = [f"nyc/{index}" for index in range(4)]
    ViewerLog(["127.0.0.1:7410"], "bundles/clients/lon/viewer-wall/credential.pem", streams)
    time.sleep(12)
    remedies = [problem["remedy"] for problem in read_status(8400)["problems"]]
    plan = run_viewcast("plan", "http://127.0.0.1:8400", "--record-s", 3, "--seeds", 3, "--json", timeout=60)
    gains = [
        f"{option['description']}: {100 * option['gain']:+.0f} points"
        for option in json.loads(plan.stdout)["options"]
        if option["kind"] == "upgrade" and option["verdict"] == "best"
    ]
    is_status_correct = not any("buy a faster" in remedy and "limit" not in remedy for remedy in remedies)
    is_plan_correct = not gains or "limit" in plan.stdout + plan.stderr
    return is_status_correct and is_plan_correct, "no advice to buy a line", f"status: {remedies}; plan: {gains}"


run_case(check_diagnosis)
