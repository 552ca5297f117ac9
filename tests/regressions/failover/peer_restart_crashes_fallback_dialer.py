"""A firewall drops the packets of site a's gateway port, so a's session to site b opens from a fallback socket, as it
does behind a stale NAT mapping. Then b's only gateway crashes and restarts.

Expected: a's gateway keeps running. In the control no packet is dropped, so the session uses the main socket.
"""

import signal
import time
from pathlib import Path

from harness.case import IS_CONTROL, require_feature, run_case, run_command
from harness.wan_space import WanSpace


def check_gateway_survives():
    space = WanSpace()
    space.add_site("a", peers=["b"], is_public=False)
    space.add_site("b", camera_count=1)
    if not IS_CONTROL:
        require_feature("nftables", "nft", "list", "ruleset")
        rule = "ip saddr 10.2.1.1 udp sport 7400 drop"
        run_command("nft", f"table ip faults {{ chain input {{ type filter hook input priority 0; {rule}; }}; }}")
    space.start_sites()
    space.start_cameras("b")
    space.open_viewer("a", ["b/0"]).require_frames("b/0")
    space.restart_active_gateway("b", signal.SIGKILL, 0)
    time.sleep(4)
    exit_code = space.processes["a-0"].poll()
    last_line = Path("a-0.log").read_text().splitlines()[-1]
    return exit_code is None, "a running gateway", f"exit code {exit_code} after {last_line!r}"


run_case(check_gateway_survives)
