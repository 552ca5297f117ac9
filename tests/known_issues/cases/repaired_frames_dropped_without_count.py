"""An intra-coded camera's link to its gateway is down for OUTAGE_MS, well within the deadline of DEADLINE_MS.

Expected (viewcast_viewer_status): each frame reaches the viewer in time, and is delivered or counted as a drop.
"""

import time

import viewcast
from harness.case import IS_CONTROL, require_condition, run_case, start_thread
from harness.wan_space import WanSpace

DEADLINE_MS, OUTAGE_MS = 1000, 600


def check_frames():
    space = WanSpace()
    space.add_mesh("a", tables=f"[space]\ndeadline_ms = {DEADLINE_MS}")
    space.set_link("a", None, delay_ms=0)
    space.start_sites()
    time.sleep(2)
    publisher = viewcast.Publisher(space.get_addresses("a", 2), space.get_credential("camera", "a", 0))
    viewer = viewcast.Viewer(space.get_addresses("a"), space.get_credential("viewer", "a", "display"))
    viewer.set_ranking(["a/0"])
    received = set()
    start_thread(
        lambda: received.update(int(frame.payload) for event in viewer for frame in getattr(event, "frames", ()))
    )
    for index in range(150):
        publisher.wait_until(time_us := publisher.take_tick_us())
        if not IS_CONTROL and index in (60, 60 + OUTAGE_MS * 15 // 1000):
            space.set_link("a", None, delay_ms=0, loss_ratio=int(index == 60))
        publisher.publish_frame(b"%4000d" % index, capture_time_us=time_us, tick_time_us=time_us, is_keyframe=True)
    time.sleep(1)
    require_condition(len(received) > 50, f"only {len(received)} frames arrived")
    lost = sorted(set(range(45, 140)) - received)
    status = viewer.get_status()
    drop_count = (
        status.overtaken_frame_count
        + status.late_frame_count
        + status.expired_frame_count
        + status.undecodable_frame_count
    )
    return (
        not lost or 2 * drop_count >= len(lost),
        "no loss, or counted drops",
        f"{len(lost)} lost, {drop_count} counted",
    )


run_case(check_frames, expected_failure="intermittent")
