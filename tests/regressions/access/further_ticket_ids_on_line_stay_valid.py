"""`revoked_tickets` has the lines `ID,ID` and `EMAIL,ID`, as from a pasted list and from a shop's CSV export.

Expected (public-show.md): the file is refused, or each of its tickets is. The control has one id on each line.
"""

from pathlib import Path

from harness import relocated_edge
from harness.case import IS_CONTROL, require_condition, run_case, run_viewcast


def check_listed_tickets():
    relocated_edge.prepare_edge_machine("shop")
    relocated_edge.write_edge_bundle('ticket_keys = ["shop.pub"]\nrevoked_tickets = "revoked.txt"')
    tickets = dict(relocated_edge.issue_ticket("shop") for _ in range(3))
    template = "{}\n{}\n{}\n" if IS_CONTROL else "{},{}\nanna@example.org,{}\n"
    Path("revoked.txt").write_text(template.format(*tickets))
    expected = "a refused file, or no accepted ticket"
    result = run_viewcast("bundle", "space.toml", check=False)
    if result.returncode != 0:
        return not IS_CONTROL and "revoked.txt" in result.stderr, expected, result.stderr
    require_condition(relocated_edge.install_edge_bundle().returncode == 0, "the installation failed")
    require_condition(relocated_edge.start_installed_edge(), "the edge does not start")
    accepted_count = sum(map(relocated_edge.is_ticket_accepted, tickets.values()))
    return accepted_count == 0, expected, f"{accepted_count} of 3 accepted"


run_case(check_listed_tickets)
