"""A gateway with Linux's default wmem_max serves three headsets on a second interface, whose access point loses power.

Expected: the wired viewer and the other site, on the first interface, keep their frames.
"""

import time

from harness.case import IS_CONTROL, compile_shim, run_case
from harness.host_network import Viewer, create_sites, start_gateways


def check_case():
    other_site, site = create_sites(a=1, b=1)
    gateway = site.gateways[0]
    gateway.environment = {"LD_PRELOAD": compile_shim("default_buffer_shim")}
    site.run_on_router(
        "ip link add wifi type bridge; ip link set wifi up;"
        f"ip link add wifi_port type veth peer name eth1 netns {gateway.name}; ip link set wifi_port master wifi up"
    )
    gateway.run_shell("ip address add 10.2.1.10/24 dev eth1; ip link set eth1 up")
    start_gateways(other_site, site)
    for index in range(2):
        site.start_camera(index, frame_size=125_000)
    viewers = {"wired viewer": Viewer(site, ["b/0"]), "other site": Viewer(other_site, ["b/0"])}
    headsets = []
    for index in range(3):
        host = site.add_host()
        site.run_on_router(f"ip link set v{host.name} master wifi")
        host.run_shell(f"ip address add 10.2.1.{20 + index}/24 dev eth0")
        headsets.append(Viewer(site, ["b/0", "b/1"], host=host, addresses=["10.2.1.10:7400"]))
    for viewer in [*viewers.values(), *headsets]:
        viewer.require_frames()
    start_time = time.time()
    if not IS_CONTROL:
        site.run_on_router("ip link set wifi_port down")
    time.sleep(8)
    gaps_s = {name: round(viewer.get_longest_gap_s("b/0", start_time), 2) for name, viewer in viewers.items()}
    return max(gaps_s.values()) < 1, "gaps of under 1 s", gaps_s


run_case(check_case, expected_failure="intermittent")
