"""A machine for viewcast-install-bundle: its directories are ./etc and ./var, and systemctl is a mock."""

import os
from pathlib import Path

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

MOCKS = 'systemctl() { [ "$1" != show ] || echo 1; }\nsleep() { :; }\n'
SITE_KEYS = """serves_browsers = true
[sites.http]
listen = "127.0.0.1:7480"
tls_certificate = "gw.crt"
tls_key = "gw.key"
"""


def relocate_paths(path):
    return (
        path.read_text().replace("/etc/viewcast", f"{Path.cwd()}/etc").replace("/var/lib/viewcast", f"{Path.cwd()}/var")
    )


def prepare_machine():
    require_programs("openssl")
    os.mkdir("etc")
    os.mkdir("var")
    run_command(
        "sh",
        "-c",
        "openssl req -x509 -newkey rsa:2048 -nodes -keyout etc/gw.key -out etc/gw.crt -subj /CN=gateway "
        "-addext subjectAltName=IP:127.0.0.1",
    )
    Path("installer").write_text(MOCKS + relocate_paths(SOURCE_DIRECTORY / "packaging/viewcast-install-bundle"))


def install_bundle(site, installer_path="installer", **options):
    bundle = Path(f"bundles/gateways/{site}-gateway-0")
    (bundle / "gateway.toml").write_text(relocate_paths(bundle / "gateway.toml"))
    environment = os.environ | {"PATH": f"{BUILD_DIRECTORY}:{os.environ['PATH']}"}
    return run_command("sh", "-c", f"tar -c -C {bundle} . | sh {installer_path}", env=environment, **options)


def start_installed_gateway():
    start_process([VIEWCAST, "gateway", "etc/gateway.toml"], "gateway.log")
    wait_for_precondition(lambda: "serves" in Path("gateway.log").read_text(), "the HTTP listener")


def run_air_command(setting, token_path):
    options = ["--ca-file", "etc/gw.crt", "--token-file", token_path]
    return run_viewcast("air", setting, "https://127.0.0.1:7480", *options, "--absent", "all", check=False).returncode
