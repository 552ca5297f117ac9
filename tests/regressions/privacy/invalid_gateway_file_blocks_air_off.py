"""A gateway with TLS runs, and a mistyped key is then added to its file. A reload would keep the old settings.

Expected (docs/privacy.md): `air off` on that machine takes the site off the air. The control's file stays valid.
"""

from harness.bundled_space import format_site, write_bundles
from harness.case import IS_CONTROL, run_case, run_viewcast
from harness.installed_gateway import SITE_KEYS, install_bundle, prepare_machine, start_installed_gateway


def check_air_off():
    prepare_machine()
    write_bundles(format_site("nyc", [7400], SITE_KEYS))
    install_bundle("nyc")
    start_installed_gateway()
    if not IS_CONTROL:
        with open("etc/gateway.toml", "a") as file:
            file.write("[[cameras]]\nindx = 0\n")
    result = run_viewcast("air", "off", "--gateway-file=etc/gateway.toml", "--absent=all", check=False)
    return result.returncode == 0, "exit code 0", f"{result.returncode}: {result.stdout}{result.stderr}"


run_case(check_air_off)
