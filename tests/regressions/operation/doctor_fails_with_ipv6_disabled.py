"""A healthy gateway listens on [::] with IPv6 disabled.

Expected: doctor recognizes the running gateway.
"""

from pathlib import Path

from harness.bundled_space import format_site, start_bundled_gateway, write_bundles
from harness.case import IS_CONTROL, require_feature, run_case, run_viewcast, wait_for_precondition


def check_case():
    if not IS_CONTROL:
        # The setting belongs to this case's network namespace.
        require_feature("IPv6 settings", "sh", "-c", "echo 1 > /proc/sys/net/ipv6/conf/all/disable_ipv6")
    write_bundles(format_site("nyc", [7400], 'listen = ["[::]:7400"]'))
    start_bundled_gateway("nyc-gateway-0")
    wait_for_precondition(lambda: "in force" in Path("nyc-gateway-0.log").read_text(), "the gateway's start")
    output = run_viewcast("doctor", "nyc-gateway-0/gateway.toml", check=False).stdout
    return "this gateway is running" in output, "this gateway is running", output


run_case(check_case)
