"""The operator narrows `local_networks`. An older space file is then copied over hers, and bundled and installed.

Expected: the narrow networks stay in force. The copy has a new modification time. In the control it keeps its time.
"""

import shutil
from pathlib import Path

from harness.bundled_space import format_site, write_bundles
from harness.case import IS_CONTROL, run_case, run_viewcast
from harness.installed_gateway import install_bundle, prepare_machine


def check_networks():
    prepare_machine()
    for name, network in (("older.toml", "10.0.0.0/8"), ("newer.toml", "10.1.0.0/16")):
        write_bundles(format_site("nyc", [7400], f'local_networks = ["{network}"]\n'))
        shutil.copy2("space.toml", name)
        install_bundle("nyc")
    (shutil.copy2 if IS_CONTROL else shutil.copy)("older.toml", "space.toml")
    if run_viewcast("bundle", "space.toml", check=False).returncode == 0:
        install_bundle("nyc", check=False)
    is_narrow = "10.1.0.0/16" in Path("etc/gateway.toml").read_text()
    return is_narrow, "10.1.0.0/16", "10.1.0.0/16" if is_narrow else "10.0.0.0/8"


run_case(check_networks)
