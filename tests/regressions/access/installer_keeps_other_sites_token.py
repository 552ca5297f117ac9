"""A machine of nyc gets lon's bundle by mistake, and then its own again. The control gets its own bundle three times.

The installer's directories are relocated, systemctl is a mock, and the case starts the gateway on the installed files.
"""

from harness.bundled_space import format_site, write_bundles
from harness.case import IS_CONTROL, run_case, run_viewcast
from harness.installed_gateway import (
    SITE_KEYS,
    install_bundle,
    prepare_machine,
    run_air_command,
    start_installed_gateway,
)


def check_installed_token():
    prepare_machine()
    write_bundles(format_site("nyc", [7400], SITE_KEYS) + format_site("lon", [7410], SITE_KEYS))
    for site in ("nyc", "nyc" if IS_CONTROL else "lon", "nyc"):
        print(install_bundle(site).stderr)
    start_installed_gateway()
    check = run_viewcast("gateway", "etc/gateway.toml", "--check", check=False)
    actual = {
        "off_with_own_token": run_air_command("off", "space/credentials/nyc/token"),
        "on_with_lon_token": run_air_command("on", "space/credentials/lon/token"),
        "check": check.returncode,
    }
    is_correct = actual["off_with_own_token"] == 0 and actual["on_with_lon_token"] != 0 and check.returncode == 0
    return is_correct, "that only nyc's token works, and valid files", f"the exit codes {actual} {check.stderr}"


run_case(check_installed_token)
