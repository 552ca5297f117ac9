"""A viewer at home ranks four streams of 12 Mbps at a studio with an uplink of 20 Mbps. Its own line is unlimited.

The control is a viewer at another site, whose streams cross the same uplink.
"""

import time

from harness.bundled_space import format_site, start_bundled_gateway, write_bundles
from harness.case import IS_CONTROL, require_condition, run_case, start_process
from harness.clients import ViewerLog, make_camera_command, read_status

STREAMS = [f"nyc/{index}" for index in range(4)]


def check_diagnosis():
    nyc_keys = 'camera_count = 4\nviewers = ["home"]\nlocal_networks = ["10.1.0.0/16"]\nuplink_limit_mbps = 20'
    write_bundles(format_site("nyc", [7400], nyc_keys, 20) + format_site("lon", [7410], 'viewers = ["home"]'))
    for name in ("nyc-gateway-0", "lon-gateway-0"):
        start_bundled_gateway(name)
    for index in range(len(STREAMS)):
        credential = f"bundles/clients/nyc/camera-{index}/credential.pem"
        start_process(make_camera_command(credential, ["127.0.0.1:7400"], 100_000), "camera.log")
    site, port = ("lon", 7410) if IS_CONTROL else ("nyc", 7400)
    viewer = ViewerLog([f"127.0.0.1:{port}"], f"bundles/clients/{site}/viewer-home/credential.pem", STREAMS)
    viewer.require_frames(STREAMS[0])
    time.sleep(12)
    refusals = viewer.list_refusals(STREAMS[-1], time.monotonic() - 1)
    require_condition(refusals and refusals[-1].reason == "bandwidth", f"no refusal for bandwidth: {viewer.statuses}")
    problems = [(entry["kind"], entry["description"], entry["remedy"]) for entry in read_status(8400)["problems"]]
    kinds = {kind for kind, _, _ in problems}
    is_correct = refusals[-1].cause == "uplink_full" and "uplink_full" in kinds and "last_hop_full" not in kinds
    return is_correct, "uplink_full", f"{refusals[-1].detail.message!r} and {problems}"


run_case(check_diagnosis, expected_failure="intermittent")
