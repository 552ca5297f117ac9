"""A dial-out-only site's router restarts, and forwards for 2 s before its NAT rule is loaded, which leaves untranslated
flows.

Expected: the site's gateway, and a viewer there that dials another site, reconnect: from a new source port, or after a
pause.
"""

import time

from harness.case import IS_CONTROL, run_case, wait_until
from harness.host_network import Viewer, create_sites, run_shell, start_gateways


def check_case():
    public_site, dialing_site = create_sites(a=1, b=1)
    dialing_site.enable_nat([])
    public_site.peers = {}
    run_shell("ip route delete 10.2.0.0/16")  # The Internet has no route to the private addresses.
    start_gateways(public_site, dialing_site)
    public_site.start_camera()
    viewers = {
        "gateway": Viewer(dialing_site, ["a/0"]),
        "outside viewer": Viewer(public_site, ["a/0"], host=dialing_site.add_host()),
    }
    for viewer in viewers.values():
        viewer.require_frames()
    steps = ["sysctl -qw net.ipv4.ip_forward=1", "sleep 2", "nft -f nat.nft"]
    dialing_site.run_on_router("sysctl -qw net.ipv4.ip_forward=0; nft flush ruleset; conntrack -F")
    dialing_site.run_on_router(
        "nft add table ip firewall; nft add chain ip firewall forward '{ type filter hook forward priority 0; }';"
        "nft add rule ip firewall forward iifname wan ct state new drop; sleep 12"
    )
    dialing_site.run_on_router(";".join(steps[::-1] if IS_CONTROL else steps))
    start_time = time.time()
    wait_until(lambda: all(viewer.list_frame_times("a/0", start_time) for viewer in viewers.values()), 60)
    frame_counts = {name: len(viewer.list_frame_times("a/0", start_time)) for name, viewer in viewers.items()}
    path_lines = [line for line in dialing_site.gateways[0].run_doctor().splitlines() if "path to" in line]
    return (
        all(frame_counts.values()),
        "frames within 60 s of the router's restart",
        f"{frame_counts}; doctor: {path_lines}",
    )


run_case(check_case, expected_failure="intermittent")
