"""A viewer is revoked, `space/` is backed up with `cp -a`, and the viewer gets a new credential. The backup is copied
over `space/`, and the manual's restore steps revoke the viewer again. The control removes `space/` before the copy.

Expected (security.md): revoking a member also ends its credential that is newer than the backup.
"""

import shutil
import time
from pathlib import Path

from harness.bundled_space import format_site, start_bundled_gateway, write_bundles
from harness.case import IS_CONTROL, run_case, run_command, run_viewcast, start_process
from harness.clients import ViewerLog, make_camera_command

GATEWAYS = ["127.0.0.1:7400"]


def check_revocation():
    write_bundles(format_site("nyc", [7400], "camera_count = 1"))
    run_viewcast("credential", "issue", "space", "viewer", "nyc/critic")
    run_viewcast("credential", "revoke", "space", "viewer", "nyc/critic")
    run_viewcast("bundle", "space.toml")
    run_command("cp", "-a", "space", "backup")
    shutil.copy(run_viewcast("credential", "issue", "space", "viewer", "nyc/critic").stdout.strip(), "critic.pem")
    start_bundled_gateway("nyc-gateway-0")
    start_process(make_camera_command("bundles/clients/nyc/camera-0/credential.pem", GATEWAYS, 2000), "camera.log")
    log = ViewerLog(GATEWAYS, "critic.pem", ["nyc/0"])
    log.require_frames("nyc/0")
    if IS_CONTROL:
        shutil.rmtree("space")
    run_command("cp", "-a", "backup/.", "space")
    for path in Path("nyc-gateway-0/state").glob("*-gateway-*.crl"):
        shutil.copy(path, "space")
    run_viewcast("bundle", "space.toml")
    run_viewcast("credential", "revoke", "space", "viewer", "nyc/critic")
    run_viewcast("bundle", "space.toml")
    shutil.copy("bundles/gateways/nyc-gateway-0/revocations.crl", "nyc-gateway-0")
    time.sleep(5)
    frame_count = log.count_frames("nyc/0", 3)
    return frame_count == 0, "no frame for the revoked viewer", f"{frame_count} frames in 3 s"


run_case(check_revocation)
