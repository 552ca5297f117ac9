"""Two viewers of a stream of 1 Mbps, which share a line of 10 Mbps with a TCP download."""

import socket

from harness.case import start_thread
from harness.wan_space import WanSpace


def start_viewers(queue_ms):
    """Returns the space and the viewers' logs, once both get the stream "a/0"."""
    space = WanSpace()
    space.add_mesh("a")
    space.start_sites()
    space.start_cameras("a", layer_sizes=[8000])
    space.set_link("a", None, 5)
    space.limit_rate("a", 10, queue_ms=queue_ms)
    logs = [space.open_viewer("a", ["a/0"], gateways=space.get_addresses("a", 2)) for _ in range(2)]
    for log in logs:
        log.require_frames("a/0", 45)
    return space, logs


def start_download():
    server = socket.create_server(("10.1.1.9", 5000))

    def send_data():
        connection = server.accept()[0]
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")
        while True:
            connection.sendall(bytes(65536))

    def receive_data():
        connection = socket.create_connection(("10.2.1.9", 5000))
        while connection.recv(65536):
            pass

    start_thread(send_data)
    start_thread(receive_data)
