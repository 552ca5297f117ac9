"""A viewer is revoked, `space/` is imaged, and the viewer gets a new credential. The image is restored, and the viewer
is revoked again. Hard links stand for the image, since both keep the files' birth times. The control copies the files.

Expected: the list revokes the newer credential.
"""

import os
import shutil
from pathlib import Path

from harness.bundled_space import copy_gateway_bundle, format_site, write_bundles
from harness.case import IS_CONTROL, run_case, run_viewcast


def check_revocation():
    write_bundles(format_site("nyc", [7400]))
    run_viewcast("credential", "issue", "space", "viewer", "nyc/critic")
    run_viewcast("credential", "revoke", "space", "viewer", "nyc/critic")
    shutil.copytree("space", "backup", copy_function=shutil.copy if IS_CONTROL else os.link)
    lost_path = run_viewcast("credential", "issue", "space", "viewer", "nyc/critic").stdout.strip()
    shutil.copy(lost_path, "lost.pem")
    shutil.rmtree("space")
    os.rename("backup", "space")
    run_viewcast("credential", "revoke", "space", "viewer", "nyc/critic")
    # A gateway's check refuses a revoked credential for its browsers.
    path = copy_gateway_bundle("nyc-gateway-0")
    shutil.copy("space/revocations.crl", path.parent)
    path.write_text(path.read_text().replace("[http]\n", f'[http]\nviewer_credential = "{Path.cwd()}/lost.pem"\n'))
    result = run_viewcast("gateway", path, "--check", check=False)
    return "is revoked" in result.stderr, "the credential is revoked", (result.stdout + result.stderr).strip()


run_case(check_revocation)
