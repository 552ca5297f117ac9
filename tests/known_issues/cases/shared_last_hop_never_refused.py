"""Four wired viewers, each with four 15 Mbps streams, share a switch uplink that falls to 100 Mbps with a 20 ms queue.

Expected: after 30 s the lower ranks are refused for bandwidth, and each top rank arrives or is refused for bandwidth
too.
"""

import re
import time

from harness.case import IS_CONTROL, run_case
from harness.host_network import Viewer, create_sites, start_gateways

VIEWER_COUNT = 4
QUEUE_MS = 20
STREAMS = [f"a/{index}" for index in range(4)]


def check_case():
    (site,) = create_sites(a=1)
    site.run_on_router(
        "ip link add displays type bridge; ip link set displays up; ip link add trunk0 type veth peer name trunk1;"
        "ip link set trunk0 master lan up; ip link set trunk1 master displays up"
    )
    start_gateways(site)
    for index in range(len(STREAMS)):
        site.start_camera(index, frame_size=125_000)
    viewers = []
    for _ in range(VIEWER_COUNT):
        host = site.add_host()
        site.run_on_router(f"ip link set v{host.name} master displays")
        viewers.append(Viewer(site, STREAMS, host=host))
    for viewer in viewers:
        viewer.require_frames()
    rate_mbps = 2000 if IS_CONTROL else 25 * VIEWER_COUNT
    site.run_on_router(
        f"tc qdisc add dev trunk0 root tbf rate {rate_mbps}mbit burst 30k limit {rate_mbps * 125 * QUEUE_MS}"
    )
    time.sleep(30)
    start_time = time.time()
    time.sleep(10)
    frame_counts = [len(viewer.list_frame_times("a/0", start_time)) for viewer in viewers]
    is_told = [any(event["status"].startswith("BANDWIDTH") for event in viewer.list_statuses()) for viewer in viewers]
    sent_count, dropped_count = map(
        int, re.search(r"(\d+) pkt \(dropped (\d+)", site.run_on_router("tc -s qdisc show dev trunk0")).groups()
    )
    return (
        all(count >= 120 or has_refusal for count, has_refusal in zip(frame_counts, is_told, strict=True)),
        "each viewer gets 120 of 150 top-ranked frames, or is told `bandwidth`",
        f"{frame_counts} frames, ever told: {is_told}; "
        f"the link dropped {dropped_count / (sent_count + dropped_count):.0%} of its packets",
    )


run_case(check_case, expected_failure="intermittent")
