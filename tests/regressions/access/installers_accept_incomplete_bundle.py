"""A gateway's bundle has a new token, and an edge's bundle revokes a ticket. Each archive ends before that file, its
last one, as when `tar -c` is interrupted or cannot read the file. The manual's pipeline has only the installer's exit
code.

Expected (the installers' manual pages): an exit code other than 0, or the withdrawal is in force. The control's
archives are complete.
"""

import os
import tarfile
from pathlib import Path

from harness.bundled_space import format_site, write_bundles
from harness.case import IS_CONTROL, require_condition, run_case
from harness.installed_gateway import (
    SITE_KEYS,
    install_bundle,
    prepare_machine,
    relocate_paths,
    run_air_command,
    start_installed_gateway,
)
from harness.relocated_edge import (
    EDGE_BUNDLE,
    install_edge_bundle,
    is_ticket_accepted,
    issue_ticket,
    prepare_edge_machine,
    run_installer,
    start_installed_edge,
    write_edge_bundle,
)

AUDIENCE_KEYS = 'ticket_keys = ["shop.pub"]\nrevoked_tickets = "revoked.txt"'
GATEWAY_BUNDLE = Path("bundles/gateways/nyc-gateway-0")


def write_archive(bundle, last_name):
    """Returns the command that prints the archive."""
    with tarfile.open("bundle.tar", "w", format=tarfile.GNU_FORMAT) as archive:
        for name in sorted(os.listdir(bundle), key=last_name.__eq__):
            last_offset = archive.offset
            archive.add(Path(bundle, name), f"./{name}")
    if not IS_CONTROL:
        os.truncate("bundle.tar", last_offset)
    return "cat bundle.tar"


def is_withdrawn_token_confirmed():
    prepare_machine()
    write_bundles(format_site("nyc", [7400], SITE_KEYS))
    install_bundle("nyc")
    os.rename("space/credentials/nyc/token", "withdrawn-token")
    write_bundles(format_site("nyc", [7400], SITE_KEYS))
    (GATEWAY_BUNDLE / "gateway.toml").write_text(relocate_paths(GATEWAY_BUNDLE / "gateway.toml"))
    result = run_installer("installer", write_archive(GATEWAY_BUNDLE, "token"))
    require_condition(not IS_CONTROL or result.returncode == 0, result.stderr)
    start_installed_gateway()
    return result.returncode == 0 and run_air_command("off", "withdrawn-token") == 0


def is_revoked_ticket_confirmed():
    prepare_edge_machine("shop")
    write_edge_bundle(AUDIENCE_KEYS)
    require_condition(install_edge_bundle().returncode == 0, "the first installation failed")
    ticket_id, token = issue_ticket("shop")
    Path("revoked.txt").write_text(f"{ticket_id}\n")
    write_edge_bundle(AUDIENCE_KEYS)
    result = install_edge_bundle(write_archive(EDGE_BUNDLE, "revoked-tickets.txt"))
    require_condition(not IS_CONTROL or result.returncode == 0, result.stderr)
    require_condition(start_installed_edge(), "the edge does not start")
    return result.returncode == 0 and is_ticket_accepted(token)


def check_installers():
    results = {"the withdrawn token": is_withdrawn_token_confirmed()}
    os.mkdir("show")
    os.chdir("show")
    results["the revoked ticket"] = is_revoked_ticket_confirmed()
    working_names = [name for name, is_working in results.items() if is_working]
    return not working_names, "that nothing withdrawn works after exit code 0", f"{working_names} working"


run_case(check_installers)
