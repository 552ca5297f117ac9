"""Gateways whose files come from `viewcast bundle`."""

import json
import os
import shutil
import tomllib
from pathlib import Path

from harness.case import VIEWCAST, add_air_default, run_viewcast, start_process
from harness.loopback_space import TIME_TABLE


def format_site(name, ports, extra_text="", uplink_mbps=200, ip="127.0.0.1"):
    addresses = json.dumps([f"{ip}:{port}" for port in ports])
    return (
        f'[[sites]]\nname = "{name}"\ngateways = {addresses}\npublic_addresses = {addresses}\n'
        f"uplink_mbps = {uplink_mbps}\ndownlink_mbps = 200\n{add_air_default(extra_text)}\n"
    )


def write_bundles(site_tables):
    Path("space.toml").write_text(TIME_TABLE + site_tables)
    run_viewcast("bundle", "space.toml")


def copy_gateway_bundle(name):
    """Copies a bundle to ./NAME, with a state directory and an HTTP port (the UDP port + 1000) of its own."""
    shutil.copytree(f"bundles/gateways/{name}", name, dirs_exist_ok=True)
    path = Path(name, "gateway.toml")
    text = path.read_text().replace("/var/lib/viewcast", "state")
    port = int(tomllib.loads(text)["gateway"]["listen"].rpartition(":")[2])
    path.write_text(text.replace("127.0.0.1:7480", f"127.0.0.1:{port + 1000}"))
    os.makedirs(f"{name}/state", exist_ok=True)
    os.replace(f"{name}/revocations.crl", f"{name}/state/revocations.crl")
    return path


def start_bundled_gateway(name, command_prefix=()):
    return start_process([*command_prefix, VIEWCAST, "gateway", copy_gateway_bundle(name)], f"{name}.log")
