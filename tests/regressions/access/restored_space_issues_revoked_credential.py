"""`space/` was once copied, as to a new computer. After a backup, a viewer is issued and revoked. The backup is
restored, and the viewer is issued again before the gateways' lists are copied into it.

Expected: the gateway refuses that credential, because its issuer lacked the revocation. With the gateway's list, the
space reports that and issues one that the gateway accepts. The space's new list still revokes the first credential.
The control omits the first copy.
"""

import os
import shutil
from pathlib import Path

from harness.bundled_space import copy_gateway_bundle, format_site, write_bundles
from harness.case import IS_CONTROL, run_case, run_viewcast


def replace_space(source):
    shutil.rmtree("space")
    os.rename(source, "space")


def check_credential():
    write_bundles(format_site("nyc", [7400]))
    if not IS_CONTROL:
        replace_space(shutil.copytree("space", "copy"))
    shutil.copytree("space", "backup")
    shutil.copy(run_viewcast("credential", "issue", "space", "viewer", "nyc/critic").stdout.strip(), "first.pem")
    run_viewcast("credential", "revoke", "space", "viewer", "nyc/critic")
    path = copy_gateway_bundle("nyc-gateway-0")
    shutil.copy("space/revocations.crl", path.parent)
    replace_space("backup")
    credential = Path(run_viewcast("credential", "issue", "space", "viewer", "nyc/critic").stdout.strip()).absolute()
    # A gateway's check refuses a revoked credential for its browsers.
    path.write_text(path.read_text().replace("[http]\n", f'[http]\nviewer_credential = "{credential}"\n'))
    refusal = run_viewcast("gateway", path, "--check", check=False).stderr
    shutil.copy(path.with_name("revocations.crl"), "space/nyc-gateway-0.crl")
    warning = run_viewcast("credential", "issue", "space", "viewer", "nyc/critic", check=False).stderr
    exit_code = run_viewcast("gateway", path, "--check", check=False).returncode
    shutil.copy("space/revocations.crl", path.parent)
    run_viewcast("gateway", path, "--check")
    shutil.copy("first.pem", credential)
    first_refusal = run_viewcast("gateway", path, "--check", check=False).stderr
    are_refused = "is revoked" in refusal and "is revoked" in first_refusal
    return (
        are_refused and "is now revoked" in warning and exit_code == 0,
        "a refusal, a warning, exit code 0, and a refusal",
        f"{refusal!r}, {warning!r}, {exit_code}, {first_refusal!r}",
    )


run_case(check_credential)
