"""The operator narrows `local_networks` and replaces the token. She then restores an earlier image of her disk, edits
an unrelated key, and writes and installs the bundles.

Expected: the installer refuses the wider networks. Once she has narrowed them again, it installs the bundle and keeps
the newer token. A later edit with --restore-access still widens them. The control restores no image.
"""

import os
import shutil
import tomllib
from pathlib import Path

from harness.bundled_space import format_site, write_bundles
from harness.case import IS_CONTROL, run_case, run_command, run_viewcast
from harness.installed_gateway import SITE_KEYS, install_bundle, prepare_machine

WIDE, NARROW = "10.0.0.0/8", "10.1.0.0/16"


def edit_and_install(old_text, new_text, *options):
    """Returns the installer's exit code, and the installed network."""
    path = Path("space.toml")
    path.write_text(path.read_text().replace(old_text, new_text))
    run_viewcast("bundle", path, *options)
    exit_code = install_bundle("nyc", check=False).returncode
    return exit_code, *tomllib.loads(Path("etc/gateway.toml").read_text())["site"]["local_networks"]


def check_access():
    prepare_machine()
    write_bundles(format_site("nyc", [7400], f'local_networks = ["{WIDE}"]\n{SITE_KEYS}'))
    install_bundle("nyc")
    run_command("tar", "-c", "--format=posix", "-f", "image.tar", "space.toml", "space", "bundles")
    os.remove("space/credentials/nyc/token")
    results = [edit_and_install(WIDE, NARROW)]
    token = Path("etc/token").read_text()
    if not IS_CONTROL:
        shutil.rmtree("space")
        shutil.rmtree("bundles")
        run_command("tar", "-x", "-f", "image.tar")
    results.append(edit_and_install("uplink_mbps = 200", "uplink_mbps = 300"))
    results += [edit_and_install(WIDE, NARROW), edit_and_install(NARROW, WIDE, "--restore-access")]
    results.append(Path("etc/token").read_text() == token)
    expected = [(0, NARROW), (0 if IS_CONTROL else 2, NARROW), (0, NARROW), (0, WIDE), True]
    return results == expected, expected, results


run_case(check_access)
