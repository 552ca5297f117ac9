"""A machine for viewcast-install-edge-bundle: its directory is ./etc-edge, and systemctl is a mock."""

import http.client
import os
from pathlib import Path

from harness.bundled_space import format_site, write_bundles
from harness.case import (
    BUILD_DIRECTORY,
    SOURCE_DIRECTORY,
    VIEWCAST,
    require_programs,
    run_command,
    run_viewcast,
    start_process,
    wait_for_precondition,
)
from harness.installed_gateway import MOCKS, relocate_paths

EDGE_BUNDLE = "bundles/edges/eu-edge-0"
EDGE_DIRECTORY = Path("etc-edge")
HTTP_ADDRESS = "127.0.0.1:8480"
EDGE_SITE_TABLE = f"""[[edge_sites]]
name = "eu"
edges = ["127.0.0.1:7500"]
uplink_mbps = 1000
threads = 1
urls = ["http://{HTTP_ADDRESS}"]
http = {{ listen = "{HTTP_ADDRESS}" }}
"""


def prepare_edge_machine(*key_names):
    """Also creates NAME.key and NAME.pub for each ticket shop, and an empty revoked.txt."""
    require_programs("openssl")
    EDGE_DIRECTORY.mkdir()
    installer_text = relocate_paths(SOURCE_DIRECTORY / "packaging/viewcast-install-edge-bundle")
    Path("viewcast-install-edge-bundle").write_text(MOCKS + installer_text)
    Path("revoked.txt").touch()
    for name in key_names:
        run_command("sh", "-c", f"openssl genpkey -algorithm EC -pkeyopt ec_paramgen_curve:P-256 -out {name}.key")
        run_command("openssl", "pkey", "-in", f"{name}.key", "-pubout", "-out", f"{name}.pub")


def write_edge_bundle(audience_keys):
    audience_table = f'[audience]\norigins = ["hub"]\nshow = "gala"\n{audience_keys}\n'
    write_bundles(format_site("hub", [7400]) + audience_table + EDGE_SITE_TABLE)


def run_installer(installer_path, archive_command):
    environment = os.environ | {"PATH": f"{BUILD_DIRECTORY}:{os.environ['PATH']}"}
    return run_command("sh", "-c", f"{archive_command} | sh {installer_path}", env=environment, check=False)


def install_edge_bundle(archive_command=f"tar -c -C {EDGE_BUNDLE} ."):
    return run_installer("viewcast-install-edge-bundle", archive_command)


def issue_ticket(key_name):
    """Returns the id and the token."""
    options = ["--show", "gala", "--url", f"http://{HTTP_ADDRESS}", "--expires", "1h"]
    ticket_id, link = run_viewcast("ticket", f"{key_name}.key", *options).stdout.split()
    return ticket_id, link.partition("#token=")[2]


def start_installed_edge():
    """Returns False if the edge exits instead of serving."""
    process = start_process([VIEWCAST, "edge", EDGE_DIRECTORY / "edge.toml"], "edge.log")
    wait_for_precondition(
        lambda: process.poll() is not None or "no parent" in Path("edge.log").read_text(), "the edge's start"
    )
    return process.poll() is None


def is_ticket_accepted(token):
    connection = http.client.HTTPConnection(HTTP_ADDRESS, timeout=10)
    connection.request("GET", "/api/viewer", headers={"Authorization": f"Bearer {token}"})
    return connection.getresponse().status != http.client.UNAUTHORIZED
