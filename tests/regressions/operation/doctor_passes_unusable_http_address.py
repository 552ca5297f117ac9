"""Another program has the TCP port of http.listen, so the gateway exits at its start.

Expected: `doctor` reports an error. In the control the port is free, and it reports none.
"""

import contextlib
import socket

from harness.bundled_space import copy_gateway_bundle, format_site, write_bundles
from harness.case import IS_CONTROL, require_condition, run_case, run_viewcast


def check_exit_code():
    write_bundles(format_site("a", [7400]))
    path = copy_gateway_bundle("a-gateway-0")
    with contextlib.nullcontext() if IS_CONTROL else socket.create_server(("127.0.0.1", 8400)):
        if not IS_CONTROL:
            log = run_viewcast("gateway", path, check=False).stderr
            require_condition("cannot be bound" in log, f"the gateway exited for another cause: {log}")
        result = run_viewcast("doctor", path, check=False)
    expected_code = 0 if IS_CONTROL else 1
    return result.returncode == expected_code, f"exit code {expected_code}", f"{result.returncode}: {result.stdout}"


run_case(check_exit_code)
