"""Two sites know each other's IPv4 and IPv6 addresses, and the family that their session uses fails while the other
works.

Expected: the session moves to the working address within a few seconds, so the site is not reported as down for 10 s.
"""

import time

from harness.case import IS_CONTROL, run_case
from harness.host_network import Viewer, create_sites, run_shell, start_gateways


def check_case():
    source_site, viewing_site = create_sites(a=1, b=1)
    source_site.peers["b"].append(f"[{viewing_site.gateways[0].ipv6}]:7400")
    viewing_site.peers["a"].append(f"[{source_site.gateways[0].ipv6}]:7400")
    start_gateways(source_site, viewing_site)
    source_site.start_camera()
    viewer = Viewer(viewing_site, ["a/0"])
    viewer.require_frames()
    time.sleep(4)
    start_time = time.time()
    run_shell("nft add table inet faults; nft add chain inet faults forward '{ type filter hook forward priority 0; }'")
    for family in ("ipv6", "ipv4"):  # One of them carries the session.
        if not IS_CONTROL:
            run_shell(
                f"nft flush chain inet faults forward; nft add rule inet faults forward meta nfproto {family} drop"
            )
        time.sleep(13)
    gap_s = viewer.get_longest_gap_s("a/0", start_time)
    causes = sorted({status["status"].split(":")[0] for status in viewer.list_statuses(start_time)})
    return gap_s < 4, "a gap of under 4 s", f"{gap_s:.1f} s, with the statuses {causes}"


run_case(check_case, expected_failure="intermittent")
