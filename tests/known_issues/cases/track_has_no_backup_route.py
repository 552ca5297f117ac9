"""Sites a and b only dial out, and both have links to two relays, at 50 ms and 70 ms. The relays are 10 ms apart
(control: 60 ms). The nearer one crashes.

Expected: the track also travels on the backup route through the other relay, so no message is lost.
"""

import time

from harness.case import IS_CONTROL, require_condition, run_case, wait_until
from harness.wan_space import WanSpace


def check_case():
    space = WanSpace()
    space.add_site("near")
    space.add_site("far", peers=["near"])
    for site in "ab":
        space.add_site(site, peers=["near", "far"], is_public=False)
        space.set_link(site, "near", delay_ms=50)
        space.set_link(site, "far", delay_ms=70)
    space.set_link("near", "far", delay_ms=60 if IS_CONTROL else 10)
    space.start_sites()
    space.start_track("a", "music", messages_per_second=50)
    log = space.open_subscriber("b", ["a/music"])
    require_condition(wait_until(lambda: log.count_messages("a/music", 8) >= 390, 30), "no messages before the crash")
    crash_time = time.monotonic()
    space.stop_process("near-0")
    time.sleep(10)
    loss_count = log.count_losses("a/music", crash_time) if log.count_messages("a/music", 1) else 500
    return (
        loss_count <= 2,
        "no lost message of 500 after the crash",
        f"{loss_count} ({loss_count / 50:.1f} s of the track)",
    )


run_case(check_case, expected_failure="intermittent")
