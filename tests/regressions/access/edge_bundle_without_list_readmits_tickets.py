"""A ticket is revoked on an edge. The next bundle comes from a space file without `revoked_tickets`, such as a backup.

Expected (viewcast-install-edge-bundle(8), public-show.md): the ticket stays revoked until its id is removed from the
machine's file. The control's space file names an empty list.
"""

from pathlib import Path

from harness.case import IS_CONTROL, require_condition, run_case
from harness.relocated_edge import (
    install_edge_bundle,
    is_ticket_accepted,
    issue_ticket,
    prepare_edge_machine,
    start_installed_edge,
    write_edge_bundle,
)

KEY_LINE = 'ticket_keys = ["shop.pub"]\n'
LIST_LINE = 'revoked_tickets = "revoked.txt"\n'


def check_revoked_ticket():
    prepare_edge_machine("shop")
    ticket_id, token = issue_ticket("shop")
    Path("revoked.txt").write_text(f"{ticket_id}\n")
    write_edge_bundle(KEY_LINE + LIST_LINE)
    require_condition(install_edge_bundle().returncode == 0, "the first installation failed")
    Path("revoked.txt").write_text("")
    write_edge_bundle(KEY_LINE + (LIST_LINE if IS_CONTROL else ""))
    exit_code = install_edge_bundle().returncode
    require_condition(start_installed_edge(), "the edge does not start")
    require_condition(is_ticket_accepted(issue_ticket("shop")[1]), "the edge refuses a valid ticket")
    is_accepted = is_ticket_accepted(token)
    return not is_accepted, "that the ticket stays revoked", f"is_accepted={is_accepted} after exit code {exit_code}"


run_case(check_revoked_ticket)
