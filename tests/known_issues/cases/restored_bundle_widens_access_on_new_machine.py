"""The operator narrows `local_networks`. She restores an earlier image of her disk, and installs a replacement machine.

Expected: the machine does not get the wider networks. The control restores no image.
"""

import shutil
import tomllib
from pathlib import Path

from harness.bundled_space import format_site, write_bundles
from harness.case import IS_CONTROL, run_case, run_command, run_viewcast
from harness.installed_gateway import SITE_KEYS, install_bundle, prepare_machine

WIDE, NARROW = "10.0.0.0/8", "10.1.0.0/16"


def check_networks():
    prepare_machine()
    write_bundles(format_site("nyc", [7400], f'local_networks = ["{WIDE}"]\n{SITE_KEYS}'))
    run_command("tar", "-c", "--format=posix", "-f", "image.tar", "space.toml", "space", "bundles")
    path = Path("space.toml")
    path.write_text(path.read_text().replace(WIDE, NARROW))
    run_viewcast("bundle", path)
    if not IS_CONTROL:
        shutil.rmtree("space")
        shutil.rmtree("bundles")
        run_command("tar", "-x", "-f", "image.tar")
    run_viewcast("bundle", path, check=False)
    if install_bundle("nyc", check=False).returncode != 0:
        return not IS_CONTROL, "the narrow networks, or a refusal after the restore", "a refusal"
    networks = tomllib.loads(Path("etc/gateway.toml").read_text())["site"]["local_networks"]
    return networks == [NARROW], [NARROW], networks


run_case(check_networks, expected_failure="deterministic")
