"""`doctor` runs beside an idle gateway of a space with 8 studios, whose 16 gateways are all on loopback.

Expected: most of 5 runs do not call the path to the sibling too slow for failover. The control has one studio.
"""

import re
import time

from harness.bundled_space import format_site, start_bundled_gateway, write_bundles
from harness.case import IS_CONTROL, run_case, run_viewcast

SITE_COUNT = 1 if IS_CONTROL else 8
RUN_COUNT = 5


def check_sibling_path():
    sites = [f"s{index}" for index in range(SITE_COUNT)]
    write_bundles("".join(format_site(site, [7400 + 2 * index, 7401 + 2 * index]) for index, site in enumerate(sites)))
    for site in sites:
        for index in range(2):
            start_bundled_gateway(f"{site}-gateway-{index}")
    time.sleep(5)
    path = f"{sites[-1]}-gateway-0/gateway.toml"
    output = "".join(run_viewcast("doctor", path, check=False).stdout for _ in range(RUN_COUNT))
    round_trips_ms = re.findall(rf"gateway {sites[-1]}/1, round trip ([\d.]+) ms", output)
    warning_count = output.count("failover needs a fast path")
    is_correct = len(round_trips_ms) == RUN_COUNT and 2 * warning_count < RUN_COUNT
    return is_correct, "no warning for a sibling on loopback", f"{warning_count} warnings, for {round_trips_ms} ms"


run_case(check_sibling_path)
