"""The NTP servers of two sites have a round trip of 6 ms and a root dispersion of 8 ms. The chronyd of site a
corrects an offset of 0.5 s (control: it has none), 16 polls before the gateways start. Neither chronyd sets the
machine's clock.

Expected (time.md, "NTP over the Internet"): a viewer gets the triggered cameras of both sites.
"""

import os
import socket
import struct
import time
from pathlib import Path

from harness.case import IS_CONTROL, require_programs, run_case, start_process, start_thread
from harness.wan_space import WanSpace

NTP_EPOCH_OFFSET_S = 2_208_988_800
ONE_WAY_DELAY_S = 0.003
ROOT_DISPERSION_S = 0.008


def encode_timestamp(time_s):
    return struct.pack("!II", int(time_s) + NTP_EPOCH_OFFSET_S, int(time_s % 1 * 2**32))


def serve_ntp(server, offset_end_time):
    """The server's time is 0.5 s ahead until `offset_end_time`."""
    while True:
        request, address = server.recvfrom(1024)
        time.sleep(ONE_WAY_DELAY_S)
        time_s = time.time() + (0.5 if time.monotonic() < offset_end_time else 0)
        header = struct.pack("!BBBbIII", 0x24, 2, request[2], -20, 0, int(ROOT_DISPERSION_S * 2**16), 0xC0000201)
        time.sleep(ONE_WAY_DELAY_S)
        server.sendto(header + encode_timestamp(time_s - 1) + request[40:48] + 2 * encode_timestamp(time_s), address)


def start_chronyd(space, site, offset_duration_s):
    server, command_port = socket.socket(socket.AF_INET, socket.SOCK_DGRAM), 3230 + space.sites[site]["number"]
    server.bind(("127.0.0.1", 0))
    start_thread(serve_ntp, server, time.monotonic() + offset_duration_s)
    path = Path(f"{site}.conf").absolute()
    path.write_text(
        f"server 127.0.0.1 port {server.getsockname()[1]} iburst minpoll 0 maxpoll 0\nport 0\ncmdport {command_port}\n"
        f"bindcmdaddress 127.0.0.1\nbindcmdaddress /\npidfile {os.getcwd()}/{site}.pid\n"
    )
    start_process(["chronyd", "-x", "-d", "-u", "root", "-f", path], f"{site}-chronyd.log")
    space.sites[site]["time_keys"] = f'chrony_address = "127.0.0.1:{command_port}"'


def check_delivery():
    require_programs("chronyd")
    space = WanSpace()
    space.add_mesh("ab", delay_ms=60)
    start_chronyd(space, "a", 0 if IS_CONTROL else 9)
    start_chronyd(space, "b", 0)
    time.sleep(25)
    space.start_sites()
    for site in "ab":
        space.start_cameras(site)
    log = space.open_viewer("b", ["b/0", "a/0"])
    log.require_frames("b/0")
    time.sleep(12)
    return log.check_recent_delivery(["b/0", "a/0"])


run_case(check_delivery)
