"""A site loses its line three times for 3 s, 12 s apart, and then delivers for 15 s.

Expected: no series satisfies the rule ViewcastSiteDisconnected of examples/prometheus. The control has one outage.
"""

import re
import time

from harness.case import IS_CONTROL, require_condition, run_case
from harness.wan_space import WanSpace


def check_metrics():
    space = WanSpace()
    space.add_mesh(["a", "b"])
    space.start_sites()
    space.start_cameras("b")
    viewer = space.open_viewer("a", ["b/0"])
    viewer.require_frames("b/0", 45)
    for _ in range(1 if IS_CONTROL else 3):
        space.set_link("a", "b", 20, loss_ratio=1)
        time.sleep(3)
        space.set_link("a", "b", 20)
        time.sleep(12)
    time.sleep(3)
    require_condition(viewer.count_frames("b/0", 10) > 135, "b/0 has not recovered")
    metrics = space.read_page("a", 0, "/metrics")
    series = re.findall(r'problem_duration_seconds{kind="(\w+)",severity="critical".*} (\d+)', metrics)
    return all(int(duration_s) <= 15 for _, duration_s in series), "no critical problem above 15 s", series


run_case(check_metrics)
