"""A gateway's private TLS certificate is replaced, and the operator runs `air off` before the gateway has reloaded.

Expected: the command exits with 0. The control keeps the certificate.
"""

from harness.bundled_space import format_site, write_bundles
from harness.case import IS_CONTROL, run_case, run_command, run_viewcast
from harness.installed_gateway import SITE_KEYS, install_bundle, prepare_machine, start_installed_gateway


def check_air_off():
    prepare_machine()
    write_bundles(format_site("nyc", [7400], SITE_KEYS))
    install_bundle("nyc")
    start_installed_gateway()
    if not IS_CONTROL:
        options = "-newkey ed25519 -nodes -subj /CN=gateway -keyout etc/gw.key -out etc/gw.crt"
        run_command("openssl", "req", "-x509", *options.split())
    result = run_viewcast("air", "off", "--gateway-file", "etc/gateway.toml", "--absent", "all", check=False)
    return result.returncode == 0, "exit code 0", f"exit code {result.returncode}: {result.stderr.strip()}"


run_case(check_air_off, expected_failure="deterministic")
