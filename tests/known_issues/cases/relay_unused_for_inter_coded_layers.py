"""Four 3 Mbps streams with two inter-coded layers must cross an 8 Mbps link, beside an idle relay with ample links. The
viewer has default options.

Expected: the relay carries what the link cannot, as it does for intra-coded layers (the control), so all four streams
arrive.
"""

import time

from harness.case import IS_CONTROL, require_condition, run_case, wait_until
from harness.wan_space import WanSpace


def check_case():
    space = WanSpace()
    space.add_site("relay", uplink_mbps=100, downlink_mbps=100)
    space.add_site("a", camera_count=4, peers=["relay"], uplink_mbps=50)
    space.add_site("b", peers=["relay"], uplink_mbps=50)
    space.limit_rate("a", 8, destination="b")
    space.start_sites()
    space.start_cameras("a", layer_sizes=[2500, 22500], keyframe_interval=1 if IS_CONTROL else 30)
    streams = [f"a/{index}" for index in range(4)]
    log = space.open_viewer("b", streams[:2])
    time.sleep(10)  # The gateways measure the link.
    log.viewer.set_ranking(streams)
    is_correct = wait_until(lambda: all(log.count_frames(stream, 10) >= 110 for stream in streams), 60)
    require_condition(
        log.count_frames("a/0", 10) > 0 and not space.list_exited_processes(),
        "rank 1 has no frames, or a process exited",
    )
    results = {stream: (log.count_frames(stream, 10), log.statuses.get(stream)) for stream in streams}
    return is_correct, "at least 110 of 150 frames of each stream in 10 s, within 60 s", f"{results}"


run_case(check_case, expected_failure="intermittent")
