"""After a backup, a viewer gets a bundle, and then a credential with `--sites`. The backup is copied over `space/`, and
the manual's restore steps recover that credential. Later the viewer is revoked, and `bundle` renews it.

Expected (security.md): "`bundle` never lifts a limit". The control restores no backup.
"""

import shutil

from harness.bundled_space import format_site, write_bundles
from harness.case import IS_CONTROL, require_condition, run_case, run_command, run_viewcast


def get_valid_entry():
    lines = run_viewcast("credential", "list", "space").stdout.splitlines()
    (entry,) = [line for line in lines if "valid " in line and "viewer nyc/lobby" in line]
    return entry


def check_renewed_limits():
    write_bundles(format_site("nyc", [7400]) + format_site("lon", [7410]))
    run_command("cp", "-a", "space", "backup")
    write_bundles(format_site("nyc", [7400], 'viewers = ["lobby"]') + format_site("lon", [7410]))
    run_viewcast("credential", "revoke", "space", "viewer", "nyc/lobby")
    run_viewcast("credential", "issue", "space", "viewer", "nyc/lobby", "--sites", "nyc")
    shutil.copy("space/revocations.crl", "nyc-gateway-0.crl")
    if not IS_CONTROL:
        run_command("cp", "-a", "backup/.", "space")
    shutil.copy("nyc-gateway-0.crl", "space")
    run_viewcast("bundle", "space.toml")
    require_condition("sites nyc" in get_valid_entry(), "the restore did not recover the limited credential")
    run_viewcast("credential", "revoke", "space", "viewer", "nyc/lobby")
    run_viewcast("bundle", "space.toml")
    entry = get_valid_entry()
    return "sites nyc" in entry, "a credential that is limited to nyc", entry


run_case(check_renewed_limits)
