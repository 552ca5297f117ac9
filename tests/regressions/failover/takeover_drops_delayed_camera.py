"""In a space with a deadline of 2 s, a camera publishes each frame 1.5 s after its capture. Its site's active gateway
crashes.

Expected: another site's viewer has no gap of over 1 s. In the control the camera publishes at once.
"""

import time

from harness.case import IS_CONTROL, run_case
from harness.wan_space import WanSpace


def check_recovery():
    space = WanSpace()
    space.add_mesh(["a", "b"], gateway_count=2, tables="[space]\ndeadline_ms = 2000")
    space.start_sites()
    space.start_cameras("a", keyframe_interval=1, publish_delay_us=0 if IS_CONTROL else 1_500_000)
    log = space.open_viewer("b", ["a/0"])
    log.require_frames("a/0", 60)
    name = f"a-{space.find_active_index('a')}"
    crash_time = time.monotonic()
    space.stop_process(name)
    time.sleep(4)
    gap_s = log.get_longest_gap_s("a/0", crash_time)
    return gap_s <= 1, "a gap of at most 1 s", f"{gap_s} s"


run_case(check_recovery)
