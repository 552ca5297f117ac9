"""site.public_addresses is the machine's own name, which Debian's /etc/hosts maps to 127.0.1.1. Sites b and c join
through a.

Expected: they link directly and keep their frames when a stops, or doctor names the address that resolves to loopback.
"""

import time

from harness.case import IS_CONTROL, run_case
from harness.host_network import Viewer, create_sites, start_gateways


def check_case():
    first_site, source_site, viewing_site = sites = create_sites(a=1, b=1, c=1)
    for site in sites:
        site.public_addresses = [f"{site.name}.example.org:7400"]
        site.peers = {} if site is first_site else {"a": ["a.example.org:7400"]}
        addresses = {
            other.name: "127.0.1.1" if other is site and not IS_CONTROL else other.gateways[0].ipv4 for other in sites
        }
        site.gateways[0].set_hosts_file(
            "".join(f"{address} {name}.example.org\n" for name, address in addresses.items())
        )
    start_gateways(*sites)
    source_site.start_camera()
    viewer = Viewer(viewing_site, ["b/0"])
    viewer.require_frames()
    time.sleep(5)
    doctor_lines = viewing_site.gateways[0].run_doctor().splitlines()
    is_named = any(not line.startswith("ok") and "c.example.org" in line for line in doctor_lines)
    first_site.gateways[0].stop_gateway()
    time.sleep(2)
    start_time = time.time()
    time.sleep(6)
    frame_count = len(viewer.list_frame_times("b/0", start_time))
    return (
        frame_count > 45 or is_named,
        "about 90 frames of b/0 at c without site a, or a finding of doctor about c.example.org",
        f"{frame_count} frames; doctor names it: {is_named}",
    )


run_case(check_case, expected_failure="intermittent")
