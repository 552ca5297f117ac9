"""An installation fails on a disk error just after the token. That token is replaced, and the installation repeated.

Expected: the replacement stays. The control has no disk error. The installer's directories are relocated, systemctl is
a mock, and the case starts the gateway on the installed files.
"""

import os
import secrets
from pathlib import Path

from harness import installed_gateway
from harness.bundled_space import format_site, write_bundles
from harness.case import IS_CONTROL, require_condition, run_case

TOKEN_PATH = "space/credentials/nyc/token"
FAILING_SYNC = f'sync() {{ ! cmp -s token ../{TOKEN_PATH} && command sync "$@"; }}\n'


def check_withdrawn_token():
    installed_gateway.prepare_machine()
    site = format_site("nyc", [7400], installed_gateway.SITE_KEYS)
    write_bundles(site)
    installed_gateway.install_bundle("nyc")
    os.remove(TOKEN_PATH)
    write_bundles(site)
    Path("second-installer").write_text(("" if IS_CONTROL else FAILING_SYNC) + Path("installer").read_text())
    exit_code = installed_gateway.install_bundle("nyc", "second-installer", check=False).returncode
    require_condition((exit_code == 0) == IS_CONTROL, f"the second installation has the exit code {exit_code}")
    Path("etc/token").write_text(secrets.token_hex(32))
    installed_gateway.install_bundle("nyc")
    installed_gateway.start_installed_gateway()
    exit_code = installed_gateway.run_air_command("off", TOKEN_PATH)
    return exit_code != 0, "that `air off` fails with the withdrawn token", f"exit code {exit_code}"


run_case(check_withdrawn_token)
