"""A bundle lists a second ticket key in front of an edge's key. Its installation fails on a disk error at edge.toml,
and the edge then restarts.

Expected: the edge has its earlier settings or the bundle's, and both accept the first shop's tickets. The control has
no disk error.
"""

from pathlib import Path

from harness import relocated_edge
from harness.case import IS_CONTROL, require_condition, run_case

FAILING_SYNC = 'sync() { [ "$1" != edge.toml.new ] && command sync "$@"; }\n'


def check_first_key():
    relocated_edge.prepare_edge_machine("first", "second")
    relocated_edge.write_edge_bundle('ticket_keys = ["first.pub"]')
    require_condition(relocated_edge.install_edge_bundle().returncode == 0, "the first installation failed")
    relocated_edge.write_edge_bundle('ticket_keys = ["second.pub", "first.pub"]')
    if not IS_CONTROL:
        installer_path = Path("viewcast-install-edge-bundle")
        installer_path.write_text(FAILING_SYNC + installer_path.read_text())
    result = relocated_edge.install_edge_bundle()
    require_condition((result.returncode == 0) == IS_CONTROL, f"exit code {result.returncode}: {result.stderr}")
    token = relocated_edge.issue_ticket("first")[1]
    is_accepted = relocated_edge.start_installed_edge() and relocated_edge.is_ticket_accepted(token)
    return is_accepted, "that the first shop's ticket works", f"is_accepted={is_accepted}"


run_case(check_first_key)
