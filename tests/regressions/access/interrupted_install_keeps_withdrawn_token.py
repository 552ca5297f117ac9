"""A site's token is withdrawn. The installation of the new bundle fails on a disk error, and is repeated.

Expected: after the exit code 0, only the new token works. The control has no disk error. The installer's directories
are relocated, systemctl is a mock, and the case starts the gateway on the installed files.
"""

import os
from pathlib import Path

from harness.bundled_space import format_site, write_bundles
from harness.case import IS_CONTROL, require_condition, run_case
from harness.installed_gateway import (
    SITE_KEYS,
    install_bundle,
    prepare_machine,
    run_air_command,
    start_installed_gateway,
)

TOKEN_PATH = "space/credentials/nyc/token"
FAILING_SYNC = 'sync() { [ "$1" != ./token.new ] && command sync "$@"; }\n'


def check_installed_token():
    prepare_machine()
    write_bundles(format_site("nyc", [7400], SITE_KEYS))
    install_bundle("nyc")
    os.rename(TOKEN_PATH, "withdrawn-token")
    write_bundles(format_site("nyc", [7400], SITE_KEYS))
    if not IS_CONTROL:
        Path("failing-installer").write_text(FAILING_SYNC + Path("installer").read_text())
        result = install_bundle("nyc", "failing-installer", check=False)
        require_condition(result.returncode != 0, "the failing sync did not end the installer")
    message = install_bundle("nyc").stderr
    start_installed_gateway()
    exit_codes = {"new": run_air_command("off", TOKEN_PATH), "withdrawn": run_air_command("on", "withdrawn-token")}
    is_correct = exit_codes["new"] == 0 and exit_codes["withdrawn"] != 0
    return is_correct, "that only the new token works", f"the exit codes {exit_codes} of `air`, after: {message}"


run_case(check_installed_token)
