"""`record --track '*/cues'` fails if a site is unreachable for over 2 s. Site b has no track, so its link is idle, and
that link is down for 2.1 s. The control has an outage of 8 s.
"""

import time
from pathlib import Path

from harness.case import IS_CONTROL, VIEWCAST, run_case, start_process, wait_for_precondition
from harness.wan_space import WanSpace
from viewcast.tracks import TrackClient


def check_recording():
    space = WanSpace()
    space.add_mesh("ab")
    space.start_sites()
    with (
        TrackClient(space.get_addresses("a"), space.get_credential("track", "a", "cues")),
        TrackClient(space.get_addresses("a"), space.get_credential("viewer", "a", "display")) as subscriber,
    ):
        subscriber.set_reliable_subscriptions(["*/cues"])
        wait_for_precondition(
            lambda: subscriber.list_tracks() and subscriber.list_unreachable_sites() == [], "the track and site b"
        )
        options = [*space.get_connection_options("viewer", "a", "recorder"), "--duration-s=15", "--track=*/cues"]
        recorder = start_process([VIEWCAST, "record", "take.mcap", *options], "record.log")
        wait_for_precondition(lambda: "connected" in Path("record.log").read_text(), "the recorder")
        space.set_link("a", "b", loss_ratio=1)
        time.sleep(8 if IS_CONTROL else 2.1)
        space.set_link("a", "b")
        exit_code = recorder.wait()
    return exit_code == 1, "exit code 1", f"exit code {exit_code}"


run_case(check_recording, expected_failure="intermittent")
