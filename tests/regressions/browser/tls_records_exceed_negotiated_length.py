"""A TLS 1.3 client negotiates max_fragment_length 4096 (RFC 6066, section 4), and requests the page's script.

Expected: the whole response arrives. The control does not send the extension.
"""

import subprocess

from harness.case import BUILD_DIRECTORY, IS_CONTROL, run_case
from harness.ticket_edge import EDGE_PORT, start_edge


def check_download():
    start_edge()
    expected_size = (BUILD_DIRECTORY / "web/assets/viewer.js").stat().st_size
    options = [] if IS_CONTROL else ["-maxfraglen", "4096"]
    command = ["openssl", "s_client", "-quiet", "-tls1_3", "-connect", f"127.0.0.1:{EDGE_PORT}", *options]
    request = b"GET /viewer.js HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n"
    result = subprocess.run(command, input=request, capture_output=True, timeout=30, check=False)
    size = len(result.stdout.partition(b"\r\n\r\n")[2])
    return (
        size == expected_size,
        "the whole response",
        (f"{size} of {expected_size} bytes; record overflow: {b'too long' in result.stderr}"),
    )


run_case(check_download)
