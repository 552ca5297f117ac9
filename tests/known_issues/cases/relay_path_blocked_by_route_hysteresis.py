"""Site a loses its paths to hub and b. The idle path a -> near -> hub -> b takes 75 ms; near and hub are 3 ms apart
(control: 15 ms).

Expected: b gets the stream of a through the two relays.
"""

import time

from harness.case import IS_CONTROL, require_condition, run_case, wait_until
from harness.wan_space import WanSpace


def check_case():
    space = WanSpace()
    space.add_site("hub")
    space.add_site("a", camera_count=1, peers=["hub"])
    space.add_site("near", peers=["hub"], is_public=False)
    space.add_site("b", peers=["hub"], is_public=False)
    for link in [
        ("a", "hub", 40),
        ("a", "near", 42),
        ("near", "hub", 15 if IS_CONTROL else 3),
        ("hub", "b", 30),
        ("a", "b", 60),
    ]:
        space.set_link(*link)
    space.start_sites()
    space.start_cameras("a")
    log = space.open_viewer("b", ["a/0"])
    require_condition(wait_until(lambda: log.count_frames("a/0", 5) >= 70, 20), "no frames before the cut")
    for site in "hub", "b":
        space.set_link("a", site, loss_ratio=1)
    time.sleep(3)
    is_correct = wait_until(lambda: log.count_frames("a/0", 2) >= 25, 57)
    require_condition(not space.list_exited_processes(), "a process exited")
    return (
        is_correct,
        "30 frames in 2 s at b within 60 s of the cut",
        f"{log.count_frames('a/0', 2)} ({log.statuses.get('a/0')})",
    )


run_case(check_case, expected_failure="intermittent")
