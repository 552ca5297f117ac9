"""A Hello is replayed from 4,096 loopback addresses in 128 networks, or in the control from one address, to a gateway
with a 2 Mbps uplink.

Expected: the gateway answers the Hellos of one more address, which it has not met.
"""

import contextlib
import itertools
import socket
import time
from pathlib import Path

from harness.bundled_space import format_site, start_bundled_gateway, write_bundles
from harness.case import IS_CONTROL, run_case, start_process, start_thread, wait_for_precondition
from harness.clients import make_camera_command

GATEWAY_ADDRESS = ("127.0.0.1", 7400)


def open_socket(ip, timeout_s):
    udp_socket = socket.socket(type=socket.SOCK_DGRAM)
    udp_socket.bind((ip, 7500))
    udp_socket.settimeout(timeout_s)
    return udp_socket


def replay_hello(hello):
    for index in itertools.cycle(range(1 if IS_CONTROL else 4096)):
        with open_socket(f"127.{1 + index % 128}.{index // 128}.1", 1) as sender:
            sender.sendto(hello, GATEWAY_ADDRESS)
        time.sleep(0.0002)


def check_case():
    write_bundles(format_site("nyc", [7400], "camera_count = 1", uplink_mbps=2))
    start_bundled_gateway("nyc-gateway-0")
    wait_for_precondition(lambda: "in force" in Path("nyc-gateway-0.log").read_text(), "the gateway's start")
    with open_socket("127.0.0.2", 20) as recorder:
        credential = "bundles/clients/nyc/camera-0/credential.pem"
        start_process(make_camera_command(credential, ["127.0.0.2:7500"], 1000), "camera.log")
        hello = recorder.recv(2000)
    start_thread(replay_hello, hello)
    time.sleep(1)
    answer_count = 0
    with open_socket("127.0.0.3", 0.2) as client:
        for _ in range(10):
            client.sendto(hello, GATEWAY_ADDRESS)
            with contextlib.suppress(TimeoutError):
                client.recv(2000)
                answer_count += 1
                time.sleep(0.1)
    return answer_count >= 9, "answers to at least 9 of 10 Hellos", str(answer_count)


run_case(check_case, expected_failure="intermittent")
