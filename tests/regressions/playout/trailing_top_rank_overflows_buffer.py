"""In a space with 60 frames a second and a deadline of 6 s, the top-ranked camera publishes 5 s after its capture. The
second rank publishes at once, so the viewer must hold 300 of its frames.

Expected: the viewer gets both streams. In the control the top rank trails by 3 s.
"""

import time

from harness.case import IS_CONTROL, run_case
from harness.wan_space import WanSpace

FRAMES_PER_SECOND = 60


def check_delivery():
    space = WanSpace()
    space.add_mesh(["a", "b"], tables=f"[space]\ndeadline_ms = 6000\nframes_per_second = {FRAMES_PER_SECOND}")
    space.start_sites()
    options = {"frames_per_second": FRAMES_PER_SECOND, "layer_sizes": [300], "keyframe_interval": 1}
    space.start_cameras("a", publish_delay_us=3_000_000 if IS_CONTROL else 5_000_000, **options)
    space.start_cameras("b", **options)
    log = space.open_viewer("b", ["a/0", "b/0"])
    log.require_frames("b/0")
    time.sleep(20)
    counts = [log.count_frames(stream, 5) for stream in ("a/0", "b/0")]
    minimum_count = 4 * FRAMES_PER_SECOND
    return min(counts) >= minimum_count, f"{minimum_count} frames of each in 5 s", f"{counts}, with {log.statuses}"


run_case(check_delivery)
