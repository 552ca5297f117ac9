"""A Hello is replayed from 4,096 loopback addresses in 128 networks, or in the control from one address, to a gateway
with a 2 Mbps uplink.

Expected: the gateway answers the Hellos of another member at one more address, which it has not met.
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


def record_hello(ip, camera_index):
    with open_socket(ip, 20) as recorder:
        credential = f"bundles/clients/nyc/camera-{camera_index}/credential.pem"
        start_process(make_camera_command(credential, [f"{ip}:7500"], 1000), f"camera-{camera_index}.log")
        return recorder.recv(2000)


def check_case():
    write_bundles(format_site("nyc", [7400], "camera_count = 2", uplink_mbps=2))
    start_bundled_gateway("nyc-gateway-0")
    wait_for_precondition(lambda: "in force" in Path("nyc-gateway-0.log").read_text(), "the gateway's start")
    hello = record_hello("127.0.0.2", 0)
    start_thread(replay_hello, record_hello("127.0.0.4", 1))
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


run_case(check_case)
