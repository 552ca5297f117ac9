"""The TLS certificate of http.listen has expired, so `air off` and browsers refuse the gateway.

Expected: `doctor` does not call the HTTP files valid. In the control the certificate has 100 days left.
"""

from harness.bundled_space import format_site, write_bundles
from harness.case import IS_CONTROL, require_condition, run_case, run_command, run_viewcast
from harness.installed_gateway import (
    SITE_KEYS,
    install_bundle,
    prepare_machine,
    run_air_command,
    start_installed_gateway,
)


def check_finding():
    prepare_machine()
    day_count = 100 if IS_CONTROL else -1
    run_command("openssl", "x509", "-in", "etc/gw.crt", "-key", "etc/gw.key", "-days", day_count, "-out", "renewed.crt")
    run_command("mv", "renewed.crt", "etc/gw.crt")
    write_bundles(format_site("nyc", [7400], SITE_KEYS))
    install_bundle("nyc")
    start_installed_gateway()
    exit_code = run_air_command("off", "etc/token")
    require_condition((exit_code == 0) == IS_CONTROL, f"`air off` has the exit code {exit_code}")
    lines = run_viewcast("doctor", "etc/gateway.toml", check=False).stdout.splitlines()
    findings = [line for line in lines if " http: " in line]
    is_valid = all(line.startswith("ok") for line in findings)
    return is_valid == IS_CONTROL, "ok" if IS_CONTROL else "a warning or an error", findings


run_case(check_finding)
