"""Site c watches inter-coded layers of site a, and has an idle, lossless direct link. The link between a and a third
site b loses half of its packets (control: none).

Expected: c keeps all layers, because its frames avoid the lossy link.
"""

import time

from harness.case import IS_CONTROL, require_condition, run_case
from harness.wan_space import WanSpace


def check_case():
    space = WanSpace()
    space.add_site("a", camera_count=1, uplink_mbps=50)
    space.add_site("b", peers=["a"], uplink_mbps=50)
    space.add_site("c", peers=["a"], uplink_mbps=50)
    space.set_link("a", "b", 20), space.set_link("b", "c", 40), space.set_link("a", "c", 80)
    space.start_sites()
    space.start_cameras("a", layer_sizes=[2500, 10000], keyframe_interval=30)
    time.sleep(4)
    space.set_link("a", "b", 20, loss_ratio=0 if IS_CONTROL else 0.5)
    time.sleep(4)
    log = space.open_viewer("c", ["a/0"], accepts_partial_frames=True)
    time.sleep(35)
    base_count, full_count = log.count_frames("a/0", 30), log.count_frames("a/0", 30, layer_count=2)
    require_condition(base_count > 0 and not space.list_exited_processes(), "no frames at c, or a process exited")
    causes = sorted({frame[3].cause.name.lower() for frame in log.frames["a/0"] if frame[3]})
    return (
        full_count >= 405,
        "at least 405 of 450 frames with both layers at c",
        f"{full_count} ({base_count} with layer 0; missing layer causes: {causes})",
    )


run_case(check_case, expected_failure="intermittent")
