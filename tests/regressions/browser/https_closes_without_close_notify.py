"""A client requests /healthz with "Connection: close", and reads to the end of the stream.

Expected: a close_notify alert precedes the TCP close (RFC 8446, section 6.1). The control reads only Content-Length
bytes.
"""

import socket
import ssl

from harness.case import IS_CONTROL, run_case
from harness.ticket_edge import EDGE_PORT, create_tls_context, start_edge


def check_closure():
    start_edge()
    connection = socket.create_connection(("127.0.0.1", EDGE_PORT), timeout=10)
    context = create_tls_context()
    context.options &= ~getattr(ssl, "OP_IGNORE_UNEXPECTED_EOF", 0)
    stream = context.wrap_socket(connection, server_hostname="localhost", suppress_ragged_eofs=False)
    stream.sendall(b"GET /healthz HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n")
    response = b""
    try:
        while not (IS_CONTROL and response.endswith(b"serving\n")) and (data := stream.recv(4096)):
            response += data
    except ssl.SSLError as error:
        return (False, "close_notify", (f"after {len(response)} bytes: {type(error).__name__}"))
    return (True, "close_notify", (f"{len(response)} bytes without an error"))


run_case(check_closure)
