"""A camera crashes, and then its site's active gateway is restarted.

Expected: viewcast_camera_outage_seconds_total keeps rising. The control has no restart.
"""

import re
import signal
import time

from harness.case import IS_CONTROL, run_case
from harness.wan_space import WanSpace


def read_outage_seconds(space):
    metrics = space.read_page("a", space.find_active_index("a"), "/metrics")
    return float(re.findall(r'camera_outage_seconds_total{camera="0"} (\S+)', metrics)[0])


def check_outage_counter():
    space = WanSpace()
    space.add_mesh(["a"], gateway_count=2)
    space.start_sites()
    space.start_cameras("a")
    space.open_viewer("a", ["a/0"]).require_frames("a/0", 45)
    space.stop_process("a-cameras")
    time.sleep(2)
    if not IS_CONTROL:
        space.restart_active_gateway("a", signal.SIGTERM, 0)
    time.sleep(3)
    initial_seconds = read_outage_seconds(space)
    time.sleep(6)
    increase_seconds = read_outage_seconds(space) - initial_seconds
    return increase_seconds > 3, "an increase of about 6 s", f"{increase_seconds:.1f} s"


run_case(check_outage_counter)
