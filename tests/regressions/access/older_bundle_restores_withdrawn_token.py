"""A site replaces the token of its bundles by an `http.token_file` on the machine. An older bundle is then installed.

Expected (viewcast-install-bundle(8)): a token that was replaced on the machine does not return while its replacement
exists. The control replaces the token under the bundle's file name.
"""

import os
import shutil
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
from harness.relocated_edge import run_installer


def check_withdrawn_token():
    prepare_machine()
    write_bundles(format_site("nyc", [7400], SITE_KEYS))
    install_bundle("nyc")
    shutil.copytree("bundles/gateways/nyc-gateway-0", "older-bundle")
    for path in Path("older-bundle").iterdir():
        os.utime(path, (path.stat().st_mtime - 3600,) * 2)
    token_path = Path("etc/token" if IS_CONTROL else "etc/studio-token")
    token_path.write_text(os.urandom(32).hex())
    token_path.chmod(0o640)
    if not IS_CONTROL:
        write_bundles(format_site("nyc", [7400], SITE_KEYS + 'token_file = "studio-token"\n'))
    install_bundle("nyc")
    result = run_installer("installer", "tar -c -C older-bundle .")
    start_installed_gateway()
    exit_codes = {
        "new": run_air_command("off", token_path),
        "withdrawn": run_air_command("off", "older-bundle/token"),
    }
    require_condition(0 in exit_codes.values(), "the gateway accepts neither token")
    actual = f"the exit codes {exit_codes} of `air off`, after the installer's {result.returncode}"
    return exit_codes["withdrawn"] != 0, "that only the new token works", actual


run_case(check_withdrawn_token)
