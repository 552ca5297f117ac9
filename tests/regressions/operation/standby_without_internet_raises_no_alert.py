"""A standby reaches its sibling and no other site, so that a crash of the sibling would cut the studio off.

Expected: some gateway has a problem that the alert rules select. In the control, without the fault, none has.
"""

import itertools
import re
import time

from harness.case import IS_CONTROL, run_case
from harness.wan_space import WanSpace


def check_metrics():
    space = WanSpace()
    space.add_mesh(["a", "b"], gateway_count=2, camera_count=0)
    space.start_sites()
    time.sleep(4)
    host = 2 - space.find_active_index("a")
    if not IS_CONTROL:
        space.set_blocked_paths([("10.2.0.0/16", f"10.1.1.{host}"), (f"10.2.1.{host}", "10.1.0.0/16")])
    time.sleep(25)
    metrics = "".join(space.read_page(site, index, "/metrics") for site, index in itertools.product("ab", range(2)))
    problems = set(re.findall(r'problem_duration_seconds{kind="(\w+)",severity="(\w+)",problem_site="(\w+)"', metrics))
    has_alert = any(severity != "notice" and kind != "gateway_overloaded" for kind, severity, _ in problems)
    return has_alert != IS_CONTROL, "no warning" if IS_CONTROL else "a warning", sorted(problems)


run_case(check_metrics)
