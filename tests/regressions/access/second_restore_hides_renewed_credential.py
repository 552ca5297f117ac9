"""`space/` was once copied, as to a new computer. After a backup, a viewer's credential is renewed without installing
the list, as for an expired guest. The backup is restored with the gateway's lists, and the viewer is revoked by name.

Expected: the list revokes the newer credential. The control omits the first copy.
"""

import os
import shutil
from pathlib import Path

from harness.bundled_space import copy_gateway_bundle, format_site, write_bundles
from harness.case import IS_CONTROL, run_case, run_viewcast


def replace_space(source):
    shutil.rmtree("space")
    os.rename(source, "space")


def check_revocation():
    write_bundles(format_site("nyc", [7400]))
    if not IS_CONTROL:
        replace_space(shutil.copytree("space", "copy"))
    run_viewcast("credential", "issue", "space", "viewer", "nyc/critic")
    shutil.copytree("space", "backup")
    run_viewcast("credential", "revoke", "space", "viewer", "nyc/critic")
    shutil.copy(run_viewcast("credential", "issue", "space", "viewer", "nyc/critic").stdout.strip(), "lost.pem")
    replace_space("backup")
    path = copy_gateway_bundle("nyc-gateway-0")
    shutil.copy(path.parent / "state/revocations.crl", "space/nyc-gateway-0.crl")
    run_viewcast("bundle", "space.toml")
    run_viewcast("credential", "revoke", "space", "viewer", "nyc/critic")
    # A gateway's check refuses a revoked credential for its browsers.
    shutil.copy("space/revocations.crl", path.parent)
    path.write_text(path.read_text().replace("[http]\n", f'[http]\nviewer_credential = "{Path.cwd()}/lost.pem"\n'))
    result = run_viewcast("gateway", path, "--check", check=False)
    return "is revoked" in result.stderr, "the credential is revoked", (result.stdout + result.stderr).strip()


run_case(check_revocation)
