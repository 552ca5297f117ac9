"""A machine of nyc gets lon's bundle by mistake, and then its own again. The control gets its own bundle three times.

The installer's directories are relocated, systemctl is a mock, and the case starts the gateway on the installed files.
"""

import os
from pathlib import Path

from harness.bundled_space import format_site, write_bundles
from harness.case import (
    BUILD_DIRECTORY,
    IS_CONTROL,
    SOURCE_DIRECTORY,
    VIEWCAST,
    require_programs,
    run_case,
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


def install_bundle(site):
    bundle = Path(f"bundles/gateways/{site}-gateway-0")
    (bundle / "gateway.toml").write_text(relocate_paths(bundle / "gateway.toml"))
    environment = os.environ | {"PATH": f"{BUILD_DIRECTORY}:{os.environ['PATH']}"}
    return run_command("sh", "-c", f"tar -c -C {bundle} . | sh installer", env=environment).stderr


def run_air_command(setting, token_site):
    options = ["--ca-file", "etc/gw.crt", "--token-file", f"space/credentials/{token_site}/token"]
    return run_viewcast("air", setting, "https://127.0.0.1:7480", *options, check=False).returncode


def check_installed_token():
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
    write_bundles(format_site("nyc", [7400], SITE_KEYS) + format_site("lon", [7410], SITE_KEYS))
    for site in ("nyc", "nyc" if IS_CONTROL else "lon", "nyc"):
        print(install_bundle(site))
    start_process([VIEWCAST, "gateway", "etc/gateway.toml"], "gateway.log")
    wait_for_precondition(lambda: "serves" in Path("gateway.log").read_text(), "the HTTP listener")
    check = run_viewcast("gateway", "etc/gateway.toml", "--check", check=False)
    actual = {
        "off_with_own_token": run_air_command("off", "nyc"),
        "on_with_lon_token": run_air_command("on", "lon"),
        "check": check.returncode,
    }
    is_correct = actual["off_with_own_token"] == 0 and actual["on_with_lon_token"] != 0 and check.returncode == 0
    return is_correct, "that only nyc's token works, and valid files", f"the exit codes {actual} {check.stderr}"


run_case(check_installed_token)
