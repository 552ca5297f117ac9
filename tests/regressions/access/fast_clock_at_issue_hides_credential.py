"""After a backup, a viewer's credential is renewed while the computer's clock is 1 h ahead. The backup is restored, and
the viewer is revoked with the correct time. In the control, the clock is always correct.

Expected: the gateway accepts the renewed credential before that revocation, and refuses it afterwards.
"""

import os
import shutil
import struct
from pathlib import Path

from harness.bundled_space import copy_gateway_bundle, format_site, write_bundles
from harness.case import IS_CONTROL, compile_shim, run_case, run_viewcast


def check_revocation() -> tuple[bool, str, str]:
    write_bundles(format_site("nyc", [7400], 'viewers = ["critic"]'))
    shutil.copytree("space", "backup")
    run_viewcast("credential", "revoke", "space", "viewer", "nyc/critic")
    Path("offsets").write_bytes(struct.pack("3q", 0, 0, 0 if IS_CONTROL else 3600 * 10**9))
    environment = os.environ | {"LD_PRELOAD": compile_shim("clock_offsets"), "CLOCK_OFFSETS": "offsets"}
    renewal = run_viewcast("credential", "issue", "space", "viewer", "nyc/critic", env=environment).stdout.strip()
    # A gateway's check refuses a revoked credential for its browsers.
    path = copy_gateway_bundle("nyc-gateway-0")
    path.write_text(path.read_text().replace("[http]\n", f'[http]\nviewer_credential = "../{renewal}"\n'))
    shutil.copy("space/revocations.crl", path.parent)
    run_viewcast("gateway", path, "--check")
    run_viewcast("credential", "revoke", "backup", "viewer", "nyc/critic")
    shutil.copy("backup/revocations.crl", path.parent)
    result = run_viewcast("gateway", path, "--check", check=False)
    is_refused = result.returncode != 0 and "is revoked" in result.stderr
    return is_refused, "a refusal as revoked", f"exit code {result.returncode}, {result.stderr!r}"


run_case(check_revocation)
