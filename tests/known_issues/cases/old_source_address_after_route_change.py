"""A dial-out-only gateway has addresses of two providers. The first line fails, and the default route moves to the
second.

Expected: its packets take the new route's source address at once, as a client's do, so frames resume within 1 s.
"""

import time

from harness.case import IS_CONTROL, run_case
from harness.host_network import Viewer, create_sites, run_shell, start_gateways


def check_case():
    source_site, viewing_site = create_sites(a=1, b=1)
    source_site.public_addresses, viewing_site.peers = [], {}
    gateway = source_site.gateways[0]
    source_site.run_on_router("ip address add 10.1.1.1/24 dev lan")
    gateway.run_shell("ip address add 10.1.1.10/24 dev eth0")
    start_gateways(source_site, viewing_site)
    source_site.start_camera()
    viewer = Viewer(viewing_site, ["a/0"])
    viewer.require_frames()
    time.sleep(2)
    start_time = time.time()
    if not IS_CONTROL:
        gateway.run_shell("ip route replace default via 10.1.1.1 src 10.1.1.10")
        run_shell("ip route add blackhole 10.1.0.0/24; ip rule add from 10.1.0.0/24 blackhole")
    time.sleep(8)
    gap_s = viewer.get_longest_gap_s("a/0", start_time)
    return gap_s < 1.5, "a gap of under 1.5 s", f"{gap_s:.2f} s"


run_case(check_case, expected_failure="intermittent")
