"""After a backup of the space's directory, a new edge is listed first, and so gets the first edge's credential. The
backup is restored, and the new edge is removed from the space file.

Expected (security.md): `bundle` names the credential that the removed machine holds. The control has no restore.
"""

import json
import shutil
from pathlib import Path

from harness.bundled_space import format_site, write_bundles
from harness.case import IS_CONTROL, run_case, run_viewcast

KEPT_EDGE = "127.0.0.1:7500"
REMOVED_EDGE = "127.0.0.2:7500"


def format_space(*edge_addresses):
    return (
        format_site("hub", [7400])
        + '[audience]\norigins = ["hub"]\npublic = true\n'
        + f'[[edge_sites]]\nname = "eu"\nedges = {json.dumps(edge_addresses)}\nuplink_mbps = 1000\n'
    )


def check_warning():
    write_bundles(format_space(KEPT_EDGE))
    shutil.copytree("space", "backup")
    write_bundles(format_space(REMOVED_EDGE, KEPT_EDGE))
    if not IS_CONTROL:
        shutil.rmtree("space")
        shutil.move("backup", "space")
    path = Path("space.toml")
    path.write_text(path.read_text().replace(f'"{REMOVED_EDGE}", ', ""))
    warnings = run_viewcast("bundle", "space.toml").stderr
    is_named = any(REMOVED_EDGE in line and line.endswith("edge eu/0") for line in warnings.splitlines())
    return is_named, "a command that revokes edge eu/0", repr(warnings)


run_case(check_warning)
