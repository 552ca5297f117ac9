"""The faults of a show's processes. A power loss needs nft, and a network namespace of its own."""

import signal
from typing import Any

from show import FIRST_EDGE_HTTP_PORT, FIRST_EDGE_PORT, FIRST_RELAY_PORT, RELAY_NAMES, Show

FAULT_SIGNALS = {"kill": signal.SIGKILL, "pause": signal.SIGSTOP, "drain": signal.SIGTERM, "power": signal.SIGSTOP}
FAULT_TARGETS = ("edge", "site", "origin")


def apply_fault(show: Show, fault: str, target: str) -> list[dict[str, Any]]:
    """Hits the first edge, its whole site, or the first relay site. Returns the scenario's events without times."""
    if target == "origin":
        ports = [FIRST_RELAY_PORT]
        victims = {RELAY_NAMES[0]: (RELAY_NAMES[0], 0)}
    else:
        indexes = range(show.plan.edges_per_site if target == "site" else 1)
        ports = [first_port + index for index in indexes for first_port in (FIRST_EDGE_PORT, FIRST_EDGE_HTTP_PORT)]
        victims = {f"edge{index}": (show.plan.format_edge_site_name(index), index) for index in indexes}
    processes = [show.processes.processes[name] for name in victims]
    for process in processes:
        process.send_signal(FAULT_SIGNALS[fault])
    if fault == "power":  # The machine answers nothing, so no connection is closed or refused.
        port_set = "{" + ",".join(map(str, ports)) + "}"
        rules = f"th sport {port_set} drop; th dport {port_set} drop;"
        show.processes.run_command(
            "nft", f"table inet power {{ chain input {{ type filter hook input priority 0; {rules} }}; }}"
        )
        for process in processes:
            process.kill()
    details = {"type": "pause_gateway", "duration_s": 3600} if fault == "pause" else {"type": "kill_gateway"}
    return [details | {"site": site, "gateway": index} for site, index in victims.values()]
