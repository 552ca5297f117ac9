"""Two sites have no time source, and delays of 20 ms. One direction takes 70 ms for a second (control: it does not),
and the link fails for 14 s. It returns with 70 ms in both directions, and 6 s later with 20 ms.

Expected: on these symmetric routes, a viewer gets the other site's stream again.
"""

import time

from harness.case import IS_CONTROL, run_case
from harness.wan_space import WanSpace


def check_delivery():
    space = WanSpace()
    space.add_mesh("ab", delay_ms=20, time_keys='source = "none"')
    space.start_sites()
    logs = []
    for site, other_site in ("ab", "ba"):
        space.start_cameras(site)
        logs.append(space.open_viewer(site, [f"{other_site}/0", f"{site}/0"]))
    time.sleep(10)
    space.set_path("b", "a", 20 if IS_CONTROL else 70)
    time.sleep(1)
    for delay_ms, loss_ratio, duration_s in ((20, 1, 14), (70, 0, 6), (20, 0, 14)):
        space.set_link("a", "b", delay_ms, loss_ratio)
        time.sleep(duration_s)
    return min(log.check_recent_delivery([stream]) for log, stream in zip(logs, ["b/0", "a/0"], strict=True))


run_case(check_delivery)
