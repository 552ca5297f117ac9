"""A viewer dials a gateway's link-local IPv6 address, as an mDNS name gives it, and the gateway has a second interface.

Expected: the gateway answers on the interface of the request, or the client refuses such an address with a message.
"""

import time

from harness.case import IS_CONTROL, run_case
from harness.host_network import Viewer, create_sites, start_gateways


def check_case():
    (site,) = create_sites(a=1)
    gateway, viewer_host = site.gateways[0], site.add_host()
    if not IS_CONTROL:
        gateway.run_shell(
            "ip link set eth0 down; ip link add eth1 type veth peer name eth2; "
            "ip link set eth1 up; ip link set eth2 up; sleep 2"
        )
        gateway.configure_interface()
    gateway.run_shell("ip address add fe80::10/64 dev eth0 nodad")
    start_gateways(site)
    site.start_camera()
    Viewer(site, ["a/0"], host=viewer_host, addresses=[f"[{gateway.ipv6}]:7400"]).require_frames()
    time.sleep(2)
    viewer = Viewer(site, ["a/0"], host=viewer_host, addresses=["[fe80::10]:7400"])
    time.sleep(6)
    frame_count = len(viewer.list_frame_times("a/0"))
    is_refused = "fe80" in viewer.output_path.with_suffix(".log").read_text()
    statuses = [event["status"] for event in viewer.list_statuses()[-1:]]
    return (
        frame_count > 15 or is_refused,
        "frames, or a refusal of the address",
        f"{frame_count} frames, status {statuses}",
    )


run_case(check_case, expected_failure="intermittent")
