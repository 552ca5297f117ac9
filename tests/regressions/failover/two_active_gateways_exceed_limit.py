"""A site with `uplink_limit_mbps = 2` has two gateways that lose each other. One of them reaches only three cameras and
site b, and the other only three more cameras and site c. Each of those sites watches the cameras on its side.

Expected: the payloads that arrive at b and c together stay within the limit.
"""

import time

from harness.case import IS_CONTROL, run_case, start_process
from harness.clients import make_camera_command
from harness.wan_space import WanSpace

LIMIT_MBPS, FRAME_SIZE = 2, 5000


def check_rate():
    space = WanSpace()
    space.add_mesh("abc", camera_count=6)
    space.sites["a"].update(gateway_count=2, site_keys=f"uplink_limit_mbps = {LIMIT_MBPS}")
    space.set_link("b", "c", loss_ratio=1)
    space.start_sites()
    for index in range(6):
        addresses = space.get_addresses("a") if IS_CONTROL else [space.get_addresses("a")[index // 3]]
        start_process(
            make_camera_command(space.get_credential("camera", "a", index), addresses, FRAME_SIZE), "cameras.log"
        )
    streams = [f"a/{index}" for index in range(6)]
    logs = [space.open_viewer("b", streams[:3]), space.open_viewer("c", streams[3:])]
    if not IS_CONTROL:
        sibling_paths = [("10.1.1.1", "10.1.1.2"), ("10.1.1.2", "10.1.1.1")]
        outgoing_paths = [("10.2.1.1", "10.1.3.1"), ("10.2.1.2", "10.1.2.1")]
        incoming_paths = [("10.2.3.1", "10.1.1.1"), ("10.2.2.1", "10.1.1.2")]
        space.set_blocked_paths(sibling_paths + outgoing_paths + incoming_paths)
    time.sleep(15)
    rate_mbps = sum(log.count_frames(stream, 10) for log in logs for stream in streams) * FRAME_SIZE * 8e-6 / 10
    return rate_mbps <= LIMIT_MBPS, f"at most {LIMIT_MBPS} Mbps", f"{rate_mbps:.2f} Mbps"


run_case(check_rate)
