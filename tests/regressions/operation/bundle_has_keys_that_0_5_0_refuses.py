"""Promise O16: gateways can roll back to 0.5.0, which refuses a file with an unknown key.

The space file has a `camera_count` and an audience. The control has neither.
"""

import tomllib
from pathlib import Path

from harness.case import IS_CONTROL, run_case
from harness.single_studio import write_bundles

SITE_KEYS_OF_0_5_0 = {
    "name",
    "gateways",
    "public_addresses",
    "uplink_mbps",
    "downlink_mbps",
    "uplink_limit_mbps",
    "stage",
    "stage_yaw_deg",
    "dancer_positions",
    "dscp",
    "starts_off_air",
    "local_networks",
}
AUDIENCE_TABLES = (
    '[audience]\norigins = ["studio"]\npublic = true\n'
    '[[edge_sites]]\nname = "eu"\nedges = ["127.0.0.1:7500"]\nuplink_mbps = 1000\n'
)


def check_keys():
    write_bundles(*(("", "") if IS_CONTROL else ("camera_count = 2", AUDIENCE_TABLES)))
    document = tomllib.loads(Path("bundles/gateways/studio-gateway-0/gateway.toml").read_text())
    unknown_keys = sorted(document["site"].keys() - SITE_KEYS_OF_0_5_0)
    return not unknown_keys, "only keys of 0.5.0", f"the unknown keys {unknown_keys}"


run_case(check_keys)
