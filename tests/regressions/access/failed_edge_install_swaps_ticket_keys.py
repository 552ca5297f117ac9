"""An edge has the keys "old" and "new". A bundle withdraws "old" and revokes 4,000 tickets, and the disk fills while
it is installed. The edge then restarts.

Expected: the edge has its earlier settings or the bundle's, and both accept the tickets of "new". The control's disk
has room.
"""

import os
from pathlib import Path

from harness.case import IS_CONTROL, require_condition, require_feature, run_case
from harness.relocated_edge import (
    EDGE_DIRECTORY,
    install_edge_bundle,
    is_ticket_accepted,
    issue_ticket,
    prepare_edge_machine,
    start_installed_edge,
    write_edge_bundle,
)

FREE_SIZE = 32 << 10
LIST_LINE = 'revoked_tickets = "revoked.txt"\n'


def check_ticket_keys():
    prepare_edge_machine("old", "new")
    require_feature("a tmpfs in a user namespace", "mount", "-t", "tmpfs", "-o", "size=1m", "tmpfs", EDGE_DIRECTORY)
    write_edge_bundle('ticket_keys = ["old.pub", "new.pub"]\n' + LIST_LINE)
    require_condition(install_edge_bundle().returncode == 0, "the first installation failed")
    if not IS_CONTROL:
        disk = os.statvfs(EDGE_DIRECTORY)
        (EDGE_DIRECTORY / "filler").write_bytes(bytes(disk.f_bavail * disk.f_frsize - FREE_SIZE))
    Path("revoked.txt").write_text("".join(f"{index:020x}\n" for index in range(4000)))
    write_edge_bundle('ticket_keys = ["new.pub"]\n' + LIST_LINE)
    result = install_edge_bundle()
    require_condition((result.returncode == 0) == IS_CONTROL, f"exit code {result.returncode}: {result.stderr}")
    is_serving = start_installed_edge()
    accepted_keys = [name for name in ("old", "new") if is_serving and is_ticket_accepted(issue_ticket(name)[1])]
    return "new" in accepted_keys, 'that the tickets of "new" work', f"only those of {accepted_keys}"


run_case(check_ticket_keys)
