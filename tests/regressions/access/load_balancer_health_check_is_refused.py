"""A load balancer checks a serving edge's /healthz with the edge's private address as Host, or with no Host.

Expected: 200, since docs/public-show.md says that the path needs nothing. The control uses the host of the edge's URL.
"""

import socket

from harness.case import IS_CONTROL, run_case
from harness.ticket_edge import EDGE_PORT, create_tls_context, start_edge


def request_status(request):
    connection = socket.create_connection(("127.0.0.1", EDGE_PORT), timeout=10)
    with create_tls_context().wrap_socket(connection, server_hostname="localhost") as stream:
        stream.sendall(request.encode())
        return int(stream.recv(4096).split()[1])


def check_health():
    start_edge()
    host = "127.0.0.1" if IS_CONTROL else "10.0.0.5"
    requests = [f"GET /healthz HTTP/1.1\r\nHost: {host}:{EDGE_PORT}\r\n\r\n"]
    requests += [] if IS_CONTROL else ["GET /healthz HTTP/1.0\r\n\r\n"]
    statuses = [request_status(request) for request in requests]
    return (not (any(status != 200 for status in statuses)), "200", (f"statuses of a serving edge: {statuses}"))


run_case(check_health)
