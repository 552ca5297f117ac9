"""The two gateways of a site with `starts_off_air` lose each other, and both reach the other site. `air on` goes to the
gateway that was active before.

Expected: if the command exits with 0, the other site gets the stream. The control has `air off` instead of
`starts_off_air`.
"""

import time

from harness.case import IS_CONTROL, run_case, run_viewcast
from harness.wan_space import WanSpace


def check_delivery():
    space = WanSpace()
    space.add_mesh("ab", delay_ms=30, gateway_count=2, site_keys="" if IS_CONTROL else "starts_off_air = true")
    space.start_sites()
    space.start_cameras("a")
    viewer = space.open_viewer("b", ["a/0"])
    space.open_viewer("a", ["a/0"]).require_frames("a/0", 60)
    url = f"http://127.0.0.1:{space.get_http_port('a', space.find_active_index('a'))}"
    if IS_CONTROL:
        run_viewcast("air", "off", url)
    space.set_blocked_paths([("10.1.1.1", "10.1.1.2"), ("10.1.1.2", "10.1.1.1")])
    time.sleep(2)
    exit_code = run_viewcast("air", "on", url, check=False).returncode
    time.sleep(13)
    is_delivered, expected, actual = viewer.check_recent_delivery(["a/0"])
    return is_delivered or exit_code != 0, f"{expected}, or a failed command", f"{actual}, and exit code {exit_code}"


run_case(check_delivery)
